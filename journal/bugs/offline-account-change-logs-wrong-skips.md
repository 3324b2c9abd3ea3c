# A player that changes its account while it is offline can omit skips, or log a break as skips.

Status: open. Area: Access.

**Found by** a model tester. With `end-match` or two restarts of the origin in the outage, each of 4 players logged only a `gap` for
at least 16 chunks. With a whole break in the outage, each logged the break's chunks as skips.

**Cause.** `MatchFollower` discards the session. The new one makes a first join, for which edges name no break and no earlier epoch.

**Fix.** None was attempted. Postponing the change until the gap ends would keep the old account's session through every outage of
the input. The first join would have to carry the previous session's position and key id.

**Test.** `ViewerAccessTest.OpenBugOfflineAccountChangeLogsTheLastChunksOfTheMatch`, an expected failure.
