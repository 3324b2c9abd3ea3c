# On a narrow line with a long round trip, a player keeps returning to a rendition that does not fit.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with real players on 3,900 kbps and an RTT of 300 ms. Each was restored to 4,000 kbps every 10 to 15 s, and skipped 6 to 12% of the chunks.

**Cause.** `LinkEstimator::run_padding` left the first round trip out of the time, but counted the live stripes of that round trip. The test
therefore passed on a line that was too slow by the stream's rate times the RTT, divided by 0.8 s. A second verdict on the same failed raise also reset the backoff of the probes.

**Fix.** The bytes and the time cover the same period, and the player requests no padding that would arrive after it. A verdict within a
probe interval of the previous one keeps the backoff.

**Test.** `SlowLineTest.DistantViewerIsNotRestoredToARenditionThatDoesNotFit`.
