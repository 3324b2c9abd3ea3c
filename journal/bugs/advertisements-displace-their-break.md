# A restarted packager lacked a break that had advertisements, or had outlasted its planned duration.

Status: fixed. Area: Page and packager.

**Found by** a model tester, with restarts 35 to 69 s into a break. The `SCTE35-IN` had another `ID` than at the other packager.

**Cause.** The origin kept [300 bytes](restarted-packager-lacks-splice-out.md) of open ranges, which the two latest advertisements filled.
Packagers reported no range whose planned end had left the playlist.

**Fix.** The origin keeps 16 ranges, and returns as many as fit into the status. A packager rotates its ranges through its polls, and
includes the latest that are overdue. It omits older ones, because many breaks with a duration never get a splice in.

**Cost.** A packager's poll grows by up to 500 bytes, and its status to the message limit. That holds about eight sections of 60 bytes,
or four of 180. Beyond that, the ranges that ended first are not restored.

**Tests.** `InputHistoryTest.NewLeaderListsTheLatestBreaksThatPackagersHaveReported`, `DateRangesTest.ConsecutivePollsReportEveryOpenRange`
and `ReportsOnlyTheLatestBreakThatOutlastsItsPlannedDuration`.
