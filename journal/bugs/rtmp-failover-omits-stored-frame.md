# With RTMP, a failover can truncate or omit a frame in `fetch --output`.

Status: open. Area: Origin.

**Found by** a model tester, with `rtmp_failover_omits_stored_frame.py`: 5 of 10 rolling restarts. `fetch` exits with 0.

**Cause.** The origins' bytes differ, so `ChainTail::locate_end` finds the position by media time. It passes over the whole frame in which the last chunk ends.

**Options, none of which was built.** Storing that frame again as late input would give `fetch` its first part twice. Ending chunks only on frames fails for a frame that exceeds a chunk.
A fix needs the position within the frame: either a search that ignores timestamps and adaptation fields, or a late record that replaces the truncated frame.

**Test.** `InputFailoverTest.OpenBugFailoverBetweenDifferentBytesStoresTheRestOfAFrame`.
