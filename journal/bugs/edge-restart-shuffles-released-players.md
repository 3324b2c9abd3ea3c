# A restart of the edges shuffles the queue order of players up to 0.2.0.

Status: open. Area: Delivery.

**Found by** a model tester, in 2 of 2 runs, as the remainder of [edge-restart-shuffles-queue](edge-restart-shuffles-queue.md).
In the test, the seventh and eighth of 10 waiting players get the two free streams.

**Cause.** A restarted edge orders its queue by `PlayerUpdate::running_duration`, which those players do not send. They are ordered
by their first request to the new process.

**Fix.** None was attempted. An edge would have to store or replicate its queue.

**Test.** `ReleasedPlayerTest.OpenBugRestartedEdgeKeepsTheOrderOfReleasedPlayers`, an expected failure. It emulates the players by
their messages. The same emulation keeps its order if it adds `running_duration`.
