# Three of 10,000 random schedules were invalid, because no origin could be audited.

Status: not a bug. Area: Tests.

**Found by** [a run of 10,000 schedules](../reports/traces-of-10000-schedules.md), which had traced one of them.

**Cause.** Each schedule removes two of the three origins' logs from the readers until its end.

| Seed | One origin | A second origin |
|---|---|---|
| 100110263, 100126871 | Is killed for good | Restarts with an empty disk |
| 100127958 | Is cut off from the other origins for good | Is killed for good |

A chunk is committed on any two origins. The remaining one therefore cannot know whether it has every published chunk, and refuses a reader
that needs a complete log. An audit could tell neither a loss from a chunk on the absent disk, nor a pass from luck.

**Decision.** The verdict stays: such a run has not checked `durability`, so it is invalid. To count it as valid would need an exception in the
checker. We read the causes from the schedules' events and from `verify_log`, and reproduced the first kind with two events.

**Test.** `test_run_is_invalid_if_only_one_verified_log_remains`.
