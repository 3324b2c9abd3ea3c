# A player that was over 1.7 s late never returned to its entitlement.

Status: fixed. Area: Ingest and players.

**Found by** a code review: the test had been changed from 1.8 s to 1.6 s.

**Cause.** `choose_answer` declined beyond 85% of the playout deadline, although such a player may play every chunk.

**Fix.** It declines only beyond the deadline. The keyframe must still be young enough to fetch. The switch may cost such
a player the last chunks of the lower rendition.

**Test.** `RenditionPolicyTest.PlayerThatIs1800MsLateReturnsToItsEntitlement`.
