# If a match ends while all edges are down or warming up, a player logs only a `gap` for its missed chunks.

Status: open. Area: Delivery.

**Found by** a model tester, with a restart of both edges 0.7 s before `end-match`, while the players were offline.

**Cause.** `PlayerService::set_ended_streams` records no position during the warm-up, because the control may be older than the process.

**Fix.** None was attempted. Recording the latest chunk would log a break as skips after a restart within it. The origin would have
to publish the position.

**Test.** `MatchEndLogTest.OpenBugAllEdgesRestartedJustBeforeTheEnd`, an expected failure.
