# A player's own control traffic keeps it on a lower rendition on lines below 400 kbps

Status: open. Area: Delivery.

**Found by** the simulator (K5): `national-match-day.toml`, cut to 16 sites at `--bitrate-scale 0.1`, broke
`join_overtook_lowered_player` 352 times.

**Cause.** We suspected the edges' admission, but they saw no debt: the players had limited themselves. On 250 kbps, a
browser's handshakes with its fog nodes take over a second, and a status every 30 ms takes a third of the line.
`LinkEstimator` counts only stripes, so it halved its estimate, and the same polls then made its padding fail.

**Attempt.** The estimator's polls take at most about 5% of a measured line. A player on a line below 400 kbps looks for fog nodes
only if edges refuse it.

**Cost.** Such a viewer takes its whole stream from an edge.

These viewers [still skip](../national-match-day.md#slow-lines). In three seeds with 80 of them, 86% of their chunks are on
time instead of 83%, and two are briefly lowered instead of twelve. Ignoring congestion without loss also ended the violations,
but caused more skips. With this fix and those of the link estimator, four sites of 1,000 players break the rule 0 times
instead of 19. Sixteen sites were not run again.

We reverted it. On the merged code, the test's cluster admitted only 59 to 94 of its 100 viewers in four seeds, and all of them
without the change. Why the joins stopped was not traced.

**Test.** `test_control_traffic_keeps_no_viewer_below_its_entitlement` is expected to fail.
