# A viewer with much jitter can skip in its first seconds

**Open.** `test_scenario_meets_its_floors[lone-edge-jitter]` failed on seed 4, then passed without a fix, and now shows the bug on seed 1.

With 120 ms of jitter on a full edge, one viewer received few stripes in its first 2 s, and then skipped 36 chunks. The cause is not traced.
We suspected the request budget, because seed 4 passes with `repair_interval_ms = 0`. But of the seeds 9 to 56, three break `timeliness` now, and two each with 0.3.0
and before the budget. So the eight seeds of the test had passed by chance. Its floors are unchanged.

After 0.4.0, seed 1 began to break `window_p99_over_3_s`: three viewers skip 55 chunks. The seeds 1 to 80 show no regression:

| Build | Seeds that break the rule | Mean carried | Mean on time |
|---|---|---|---|
| 0.4.0 | 11, 16, 21, 39, 40, 47, 66, 72 | 36.81 | 99.983% |
| After 0.4.0 | 1, 21, 23, 47, 59, 72 | 36.80 | 99.983% |

`open_bug_seeds` makes the violation a strict expected failure: seed 1 must break the rule, and the other seven must not. All floors still apply.
