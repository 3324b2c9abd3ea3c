# `report` and `status` cap the chunks of an outage or a fast stream

Status: fixed. Area: Operations.

Three model testers found it. `report` had 1,000 of 1,856 skips and 4,470 of 6,603 plays at 40 Mbps, and `status` 435 of 7,739 skips.

**Cause.** Two meters dropped what exceeded a constant, and the increases that went to a paused or dead edge were never repeated. A tester
suspected only the cap; most of the 7,739 were lost updates.

**Fix.** [One count](../one-count.md), bounded by the viewer's time. The rest counts later, and is not dropped.

**Tests.** `CountsALongOutageAndAFastStreamWhole`, `AnOutageOfTwoMinutesCountsWholeAndAsAnInterruption`, `SessionCountTest`,
`test_all_views_have_the_players_plays_and_skips`.
