# An edge without fog feeds lowered its capacity for its neighbor's queue.

Status: fixed. Area: Edges.

**Found by** a model tester: with two sites, bursts in front of one edge lowered the other from 40 to 5 Mbps.

**Cause.** The first edge or fog node replaced all players as targets of the delay probes, so one path decided.

**Fix.** Players stay targets until there are three others. An edge with fewer than three such targets and fewer than five in all sends no probe, as a lone edge with few players did before.

**Tests.** `DelayProbeTest.OneNeighborDoesNotReplaceThePlayersAsTargets`. The tester's script passes.
