# After a restart of the edges, returning viewers lost their order among themselves.

Status: fixed. Area: Delivery.

**Found by** a code review, as the remainder of [edge-restart-shuffles-queue](edge-restart-shuffles-queue.md). Six viewers that
returned 700 ms apart to a full edge are admitted in that order, unless the edge restarts. They stay ahead of new viewers.

**Cause.** A restarted edge orders its queue by `running_duration`, which only a first request for admission has.

**Fix.** Every waiting player repeats a [queue ticket](../explicit-sessions.md#the-order-of-the-queue) with its time of arrival.

**Test.** `AdmissionTest.RestartedEdgeKeepsTheOrderOfReturningPlayers`.
