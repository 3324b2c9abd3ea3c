# `fogrelay plan` errs by up to 13% in random scenarios

Status: open. Area: Operation.

A code review found it (K27), in [planner.md](../planner.md) and docs/results.md, whose worst errors are -13.1% and
+8.4%. At `a95b299b`, `tools/check_planner.py` ran 92 supplies from seed 1001 again. Of these, 84 were within 3%, and 90
within 5%. Seeds 1055 and 1091 were 5.7% and 10.6% low, with edges of 12 and 6 streams.

The probable cause is that such an edge stops between two limits, depending on pauses in the joins, and the model takes
the middle. The comparison of a model with only the higher limit did not finish. It has no test;
`tools/check_planner.py --first-seed 1091 --count 1` shows it.
