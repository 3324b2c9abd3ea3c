# `fogrelay plan` errs by up to 13% in random scenarios

Status: open. Area: Operation.

A code review found it (K27), in [planner.md](../planner.md) and docs/results.md, whose worst errors are -13.1% and
+8.4%. It was not rerun or attempted, and has no test.

The planner is a closed model of admission, and the fixes to admission change what it must predict. Its errors should be
measured again before its terms are changed.
