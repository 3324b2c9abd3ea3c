# Players stayed with an edge whose large packets were lost, and skipped although another edge was idle.

Status: fixed. Area: Delivery.

**Found by** a model tester: core 4, `edge_mtu_black_hole_causes_skips.py`. 7 of 10 players skipped 130 chunks in 40 s.

**Cause.** An edge was usable while its statuses arrived. The player took the whole stream as repairs from a second
edge, until that edge's budget for it was empty. Those repairs also hid the fault from the probes for a path MTU.

**Fix.** `DeliveryMonitor` marks an edge as unusable for 30 s if another edge has repaired three chunks over 400 ms that
it had granted, while no stripe as large came from it. One such stripe ends the mark. The planner then moves the grant
as it does for a draining edge.

**What failed.** My first version still skipped 9 chunks in the test. The player changed to TCP and back, and each
change reset the evidence and returned it to the faulty edge. The evidence now outlasts a change of transport. I
shortened the wait from 1 s at the same time, because repairs start only near the deadline, and did not measure that by
itself. A timeout on the last direct stripe was rejected by reasoning: the short chunk before each keyframe can pass the
black hole.

**Test.** `StrandedViewerTest.LeavesAnEdgeWhoseLargePacketsAreLost`. The script passes with 0 skips.
