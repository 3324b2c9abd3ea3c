# A status that waited at a slow edge postpones skips, so a player that exits then omits them.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_not_logged` in the saved schedule 1295. It failed only with the reverted
[limit on narrow lines](control-traffic-lowers-narrow-lines.md). We have not established whether that caused the failure, or only
changed the run's course.

**Cause**, from the trace. An edge with 6% of its capacity names a chunk that is 1.4 s old on arrival. The player treats
the chunks before it as younger than they are, and still requests one 1.3 s after its deadline. It then leaves.

**Fix.** The player dated the named chunks by the time at which the status was sent. It now subtracts the latest chunk's age, which the
status already states. Schedule 1295 passed before this change, so only the unit test confirms it.

**Test.** `DeliveredStripesTest.ChunkThatASlowEdgeNamesLateIsSkippedSoonAfterItsDeadline`.
