# A viewer with a very short queue, or with mildly throttled UDP, skips although its line carries the stream.

Status: open. Area: Ingest and players.

**Found by** a code review. Without fog nodes, at an RTT of 410 ms and with a queue of 7.5 kB on 10 Mbps, a viewer skips 482
of 494 chunks. Of eight viewers whose UDP is limited to between 2.5 and 3.9 Mbps, two skip 5 and 34 chunks.

**Cause.** An edge sends a chunk, and each repair, as one burst of up to 28 kB. At a mild limit, the policer's bucket passes
some packet trains whole, which restarts the player's test. A policed line that delivers over 90% of the stream is never
judged too slow, because random loss measures the same.

**What failed.** For the short queue, a prototype sent four direct stripes every 10 ms to every viewer. The viewer still
skipped 9 of 253 chunks, probably those of its join, because repairs and catch-up remained bursts. The prototype also needs
an edge tick of 5 ms in place of 25 ms, and five send calls in place of one for each whole stream. It was not kept. A fix
needs a test that tells a short queue from a policer within the join, and a paced queue for all of that viewer's stripes.

[The fix for throttled UDP](throttled-udp-causes-skips.md) covers limits up to half of the stream's rate, and six of the
eight cases above. With real players at half of the rate, a model tester still saw skips: up to about 50 at RTTs from 150 ms,
up to 223 with a bucket of 390 kB, and 254 to 615 with 2% loss on the line. In the last case, one retransmission failed
`TcpLossProbe`, which is repeated only after 15 s. That [is fixed](one-retransmission-fails-the-tcp-probe.md).

[A window on policed lines](../request-budget.md#towards-one-owner-of-the-downlink) fixed the other two of the eight cases, which `LimitAboveHalfTheStreamRateCausesNoSkip` runs.

**Test.** `OpenPlayerBugTest.DistantViewerWithAShortQueueSkipsNothing`
is expected to fail. Two viewers on one line skipped a chunk in 1 of 16 trials, which was not traced. Since the
[new start](../first-picture.md), none of 124 trials does.
