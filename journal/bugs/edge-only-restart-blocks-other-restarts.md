# A restart that had turned on `edge_only` and lacked room blocked all other restarts at its edge.

Status: fixed. Area: Delivery.

**Found by** a model tester: 3 of 3 viewers that restarted unchanged behind it did not play again.

**Cause.** It sorted among the restarts whose bandwidth is held, although its predecessor had reserved fog stripes, which it cannot use.

**Fix.** It sorts like a restart without a reservation, and keeps its entitlement.

**Cost.** Such a restart now also waits behind rejoining players.

**Test.** `TakeoverTest.RestartPassesOneThatHasBecomeEdgeOnlyAndLacksRoom`.
