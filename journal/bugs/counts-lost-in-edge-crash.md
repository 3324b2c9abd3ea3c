# An edge's crash loses counts of `report`, `status` and the operations page

Status: fixed. Area: Operations.

A code review found that the viewer totals were never synced. A model tester saw the page's skips fall from 665 to 190 when the dashboard
restarted after the edges.

**Cause.** The open interval and the sums were only in memory, and only the dashboard added up an edge's processes.

**Fix.** A journal, a sync each second, and the gauges `edge_recorded_*_chunks`. A killed edge can still lose the updates of its last 50 ms.

**Tests.** `ACrashLosesNoPartOfTheOpenIntervalAndRepeatsNone`, `test_all_views_have_the_players_plays_and_skips`. No test cuts the power.
