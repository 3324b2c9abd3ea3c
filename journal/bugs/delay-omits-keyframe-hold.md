# The reported delay omits the keyframe hold

Status: fixed. Area: Operations.

A model tester found 245 to 283 ms in `status`, `report` and `sessions`, for 1,174 ms in the player's events.

**Cause.** The player measured when a chunk was ready, and not when it released it. It also omitted 2 s after each change of rendition.

**Fix.** It measures at the release, and omits only the chunks from before its admission.

**Tests.** `HeldKeyframeCountsInTheReportedDelay`, `DelayRanksTest`, `test_all_views_have_the_players_delay_and_name_a_lost_disk`.
