# A queued player that a second edge admitted later omitted its first keyframe interval without a log entry.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in schedule 11000123.

**Cause.** The second edge announced that no start had come up to its latest chunk. That held only since its own admission, but the
player moved its search past the first keyframe.

**Fix.** Only a reply moves the search, because the request says where to begin.

**Test.** `SubscriptionTest.LaterAdmissionAtAnotherEdgeDoesNotMoveTheKeyframeSearch`.
