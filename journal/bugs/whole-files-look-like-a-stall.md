# FFmpeg's low-latency files, which appear only when complete, looked like a stall after each segment.

Status: fixed. Area: CMAF.

**Found by** a run of ten minutes of `test_cmaf_faults.py`. In two failovers 2 s apart, an origin that had just started was elected, and
three segments never ended.

**Cause.** The heartbeat followed the chunk duration of the MPD, so every origin lacked input for most of each segment. That the election
went wrong for this reason is inferred.

**Fix.** After a file that did not grow, the origin expects the next one a segment later.

**Tests.** `NumberedSourceTest.FilesThatAppearWholeAreAwaitedAlthoughTheMpdStatesChunks`.
