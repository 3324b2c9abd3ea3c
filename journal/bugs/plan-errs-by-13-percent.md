# `fogrelay plan` errs by up to 13% in random scenarios

Status: open. Area: Operation.

A code review found it (K27), in [planner.md](../planner.md) and docs/results.md, whose worst errors are -13.1% and
+8.4%. At `a95b299b`, `tools/check_planner.py` ran 92 supplies from seed 1001 again. Of these, 84 were within 3%, and 90
within 5%. Seeds 1055 and 1091 were 5.7% and 10.6% low, with edges of 12 and 6 streams.

We guessed that such an edge stops between two limits, of which the model takes the middle. A model with only the higher limit did not help.
Of 54 supplies, it changed four: seed 1091 from -14.2% to -12.0%, two others by +1.7 points, and seed 1051 from +5.1% to +8.0%.

No single figure can be accurate for that supply. With the seeds 1, 2, 3, 4 and 1091, the simulator carries 179, 218, 238, 254 and 225 viewers,
and `plan` says 193 or 194. The best constant would still be 17% off. The variation is in the admission of such small edges, and we have not traced it.

`test_plan_is_within_5_percent_of_bench_for_edges_of_six_streams` is expected to fail.

With symmetric viewers, who reach half of the nodes, `plan` is 3.2 to 4.0% high on the seeds 7 to 10. Before the redesign of admission, the seeds 7 and 8 had 2.9 and 3.4%, so
the test's 3% held by one viewer. We guessed that the model lacks the ledger's reserve for concentrated load; adding it changed no figure, and was reverted.
