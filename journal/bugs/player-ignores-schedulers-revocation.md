# A revoked player that reached no edge kept playing, although its scheduler denied it.

Status: fixed. Area: Access.

**Found by** two testers. It played from fog nodes until its keys ended.

**Cause.** `StatusNotices::find_session_denial` examined only edges.

**Fix.** A scheduler's denial, which has the same MAC, ends the session too.

**Test.** `SchedulerStopsARevokedPlayerThatReachesNoEdge`.
