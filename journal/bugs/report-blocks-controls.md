# `report` blocks an edge's controls, and fails on a full disk

Status: fixed. Area: Operations.

A model tester saw `freeze-joins` time out, and a false "No edge answers", while an edge read 113 MB of totals for 4.7 s.

**Cause.** Queries ran on the only admin thread, and wrote the open interval before they read.

**Fix.** `viewers` and `sessions` run on a further thread. A query adds the unwritten intervals from memory.

**Tests.** `ASlowQueryDelaysNoControl`, `KeepsIntervalsWhileTheDiskFails`.
