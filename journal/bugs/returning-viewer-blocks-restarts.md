# While joins were frozen, one returning viewer blocked every restart.

Status: fixed. Area: Delivery.

**Found by** a model tester: 0 of 3 restarts played on a nearly empty cluster.

**Cause.** `JoinQueue` examined only the head of each queue. A rejoining player sorts before the restarts, and the freeze stops it.

**Fix.** During a freeze, the search starts at the first restart. It costs nothing.

**Test.** `TakeoverTest.RestartPassesAReturningViewerWhileJoinsAreFrozen`.
