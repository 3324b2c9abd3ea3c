# A viewer with a very short queue, or with throttled UDP, skips although its line carries the stream.

Status: open. Area: Ingest and players.

**Found by** a code review. Without fog nodes, at an RTT of 410 ms and with a queue of 7.5 kB on 10 Mbps, a viewer skips 482
of 494 chunks. One whose UDP is limited to half the stream's rate skips 57 chunks before it has moved to TCP.

**Cause.** An edge sends a chunk, and each repair, as one burst of up to 28 kB. A player tries TCP only once it has judged
its line insufficient, which needs a delay beyond the deadline.

**Fix.** None was attempted. The first needs pacing for each viewer at the edge.

**Test.** `OpenPlayerBugTest.DistantViewerWithAShortQueueSkipsNothing` and `ViewerLeavesThrottledUdpWithoutASkip` are
expected to fail. So is `OpenBugTwoViewersShareOneLineAtOtherJoinTimes`: with two viewers on one line, 1 of the 16 original
trials skips one chunk, which was not traced.
