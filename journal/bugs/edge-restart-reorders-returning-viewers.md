# After a restart of the edges, returning viewers lose their order among themselves.

Status: open. Area: Delivery.

**Found by** a code review, as the remainder of [edge-restart-shuffles-queue](edge-restart-shuffles-queue.md). Six viewers that
returned 700 ms apart to a full edge are admitted in that order, unless the edge restarts. They stay ahead of new viewers.

**Cause.** A restarted edge orders its queue by `running_duration`, which only a first request for admission has.

**Fix.** None was attempted. The player would have to report how long it has waited to rejoin.

**Test.** `AdmissionTest.OpenBugRestartedEdgeKeepsTheOrderOfReturningPlayers`, an expected failure.
`AdmitsReturningPlayersInOrderOfArrival` passes without the restart.
