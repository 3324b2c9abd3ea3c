# A revoked player that reached no edge kept playing, although its scheduler denied it.

Status: fixed. Area: Access.

**Found by** two testers. It played from fog nodes until its keys ended.

**Cause.** `StatusNotices::find_session_denial` examined only edges.

**Fix.** A scheduler's denial, which has the same MAC, ends the session too.

**Wrong first version.** The player stopped at once. If the scheduler got the control first, the player then left its edge before that could deny it, and `sessions` lacked the cause. A player
whose home edge answers now waits 2 s for that edge's denial.

**Tests.** `SchedulerStopsARevokedPlayerThatReachesNoEdge` and `PlayerLeavesItsEdgeTimeToRecordARevocationThatASchedulerGotFirst`.
