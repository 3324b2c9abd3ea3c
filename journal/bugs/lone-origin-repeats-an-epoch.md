# A lone origin could reuse sequence numbers after a lost disk and a step of the clock.

Status: fixed. Area: Origin.

**Found by** a code review: K2. A unit test reproduces it with a clock that returns to the second of the previous start.

**Cause.** An edge's report ended the origin's epoch only if it named a higher one. If no edge answered within 400 ms,
the origin could take the very epoch that the edges had played, and continue it with other contents.

**Fix.** If the first edge that reaches a lone origin already knows its epoch, the origin resigns before it sends that
edge anything. It also resigns when any later edge reports a chunk or a catalog of its epoch that it has not published.

**No fix is possible for the rest.** If every edge has restarted too, the origin has no disk, no clock and no witness. Its inputs
are then exactly those of its previous start, so any rule gives the same epoch. A random epoch would lower the odds, but would
break the order of epochs after an ordinary loss of the disk. The clock must hit the second of an earlier start, and three origins do not
have the problem. Chunks that the origin stored before a witness reached it keep their repeated numbers in its log.

A second review confirmed this. Players and fog nodes are no further witnesses: they can all be offline during the start, and return
later with the old chunks. Finer clock units only shorten the interval that the clock must hit, and released players fix the epoch at 32 bits.

**Tests.** `LoneOriginChainTest.LeavesAnEpochThatItsFirstEdgeAlreadyKnows`, `LeavesAnEpochOfWhichALaterEdgeHasMoreChunks`.

**Fix in 0.4.0.** The claim above assumed that a restarted edge knows nothing. Edges now store the [stream index](../stream-index.md), so a repetition
also needs the loss of their disks, or that none reaches the origin within 0.4 s.

**Test.** `LostIndexTest.LoneOriginWithoutDiskOrClockTakesANewEpochFromARestartedEdge`.
