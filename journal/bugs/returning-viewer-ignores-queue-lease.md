# A returning viewer with an expired token was denied if the keys were rotated while it was queued.

Status: fixed. Area: Access.

**Found by** a model tester, with frozen joins, a rotation and a rolling restart of the edges.

**Cause.** A player that had ever been admitted presented only that lease, which no edge renews in the queue. It ignored its
current [queue lease](queued-viewer-denied-after-restart.md).

**Fix.** If the lease is refused, the player presents the queue lease before its token. That costs such a player one handshake.

**Test.** `ViewerAccessTest.ReturningViewerInTheQueueOutlastsARotationButNotTheMatch`.
