# A full cluster admits about 0.6% fewer viewers since the repairs are deferred less.

Status: open. Area: Delivery.

**Found by** CI. `ladder-blackout.toml` at `--scale 0.1` admits 346 viewers, and its test expects 347. On seeds 1 to 6 it admits 343 to 350, with a
mean of 347.0. The code from before the work on match day admits 348 to 351, with a mean of 349.5.

**Cause.** Not traced. With `repair_interval_ms = 1000`, the earlier default, five of those seeds admit 347 to 353, so we suspect the [shorter
deferral](../short-repair-delay.md). But the edges send only 4% more repairs, and the noise is as large as the effect: on four seeds, the means are
346.5 with 300 ms, 350.3 with 350 ms, and 347.3 with 400 ms.

**Fix.** None. A default of 350 ms would pass the test's seed, and we did not take it for that reason alone.

**Test.** `test_slow_lines_cost_no_more_joins_than_their_entitlements` is expected to fail at its limit of 347, and fails the run below 343.
