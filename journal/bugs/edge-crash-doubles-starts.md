# `report` counted 17 starts for 10 players, if their edge died within 4 s of the join.

Status: fixed. Area: Operation.

**Found by** a model tester.

**Cause.** Each edge counted a start for a player that it first saw with a session of under 4 s. That guess also missed a start whose first update arrived later.

**Fix.** `PlaybackReport::has_uncounted_start` is set until a home edge has answered an update after the admission. Edges of 0.4.0 ignore it, and players of 0.4.0 keep the old rule. It costs 2 bytes in about one update.
A start still counts twice if the edge dies between counting it and answering.

**Test.** `PlaybackCountTest.StartCountsOnceIfTheEdgeRestartsJustAfterIt`.
