# A simulated edge that drops its input is idle for over 10% of the time on some seeds.

Status: open. Area: Tests.

**Found by** the test of an edge with 0.005 cores, which must be busy for over 4.5 of its last 5 s. After messages had changed, seed 1 measured 4.38 s.

**Measurement.** The seeds 1 to 100 show no regression:

| Build | Mean | Standard deviation | Minimum | Seeds at or below 4.5 s |
|---|---|---|---|---|
| 0.4.0 | 4.63 s | 0.12 s | 4.30 s | 9 |
| After 0.4.0 | 4.63 s | 0.12 s | 4.22 s | 13 |

**Cause.** Not traced. The edge may be idle after it sheds a backlog, as a scheduler is.

**Tests.** `test_an_edge_with_too_few_cores_is_busy_on_every_seed`, a strict expected failure, applies the limit of 4.5 s to each of the seeds 1 to 20.
`test_an_edge_with_too_few_cores_is_busy_on_the_median_seed` applies it to their median, and requires 4 s of each.
`test_a_server_with_too_few_cores_drops_its_input` keeps its other checks on seed 1, and requires 4 s there.

**Failed attempt.** Those other checks do not hold on all twenty seeds. The report's utilization, a maximum over both edges in each second, exceeds the first edge's by over 0.1
on 10 of 100 seeds, with either build. That check compared different quantities, and later failed on seed 1. It now takes the maximum over both edges from the metrics too, for each resource, with the same tolerance.
