# A lone origin could reuse sequence numbers after a lost disk and a step of the clock.

Status: open. Area: Origin.

**Found by** a code review: K2. A unit test reproduces it with a clock that returns to the second of the previous start.

**Cause.** An edge's report ended the origin's epoch only if it named a higher one. If no edge answered within 400 ms,
the origin could take the very epoch that the edges had played, and continue it with other contents.

**Fix.** If the first edge that reaches a lone origin already knows its epoch, the origin resigns before it sends that
edge anything.

**What remains.** If that first edge has restarted too, the origin has no disk, no clock and no witness, so it cannot
tell this start from the previous one. Waiting longer for edges would not change that. It needs the clock to hit the
second of an earlier start, and three origins do not have the problem. Chunks that the origin stored before any edge
reached it keep their repeated numbers in its log.

**Tests.** `LoneOriginChainTest.LeavesAnEpochThatItsFirstEdgeAlreadyKnows`, and
`OpenOriginBugTest.LoneOriginWithoutDiskClockOrEdgeTakesANewEpoch`, which is expected to fail.
