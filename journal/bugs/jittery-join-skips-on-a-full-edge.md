# A viewer with much jitter can skip in its first seconds

**Open.** `test_scenario_meets_its_floors[lone-edge-jitter]` failed on seed 4. Its eight seeds now pass without a fix, so it no longer excuses the rule.

With 120 ms of jitter on a full edge, one viewer received few stripes in its first 2 s, and then skipped 36 chunks. The cause is not traced.
We suspected the request budget, because seed 4 passes with `repair_interval_ms = 0`. But of the seeds 9 to 56, three break `timeliness` now, and two each with 0.3.0
and before the budget. So the eight seeds of the test had passed by chance. Its floors are unchanged.
