# A modified player could hold four streams, close a fog node to joins, and list more homes after a restart.

Status: fixed. Area: Access.

**Found by** a code review (K16). Each needs a valid account, and revoking it ends them.

| Bug | Cause | Options considered |
|---|---|---|
| One lease gets a whole stream at each edge | Edges adopt a lease without asking another server | An honest player takes a whole stream from a second edge when its first is silent, so the first cannot be required to agree. A scheduler could sum each player's grants afterwards, as it counts streams, which needs claims from every edge for every player |
| A player that a fog node has shed keeps that node closed to joins for 2 minutes | The node believes `lacks_replacement` | A starved player sends the same message. A shorter limit would give its slot to a new viewer |
| A scheduler's restart resets the limit of 256 disclosed nodes | `DisclosureLimiter` is in memory, and names nodes by their channels | Storing it needs node ids, at three times the memory. A fixed subset for each account would override the choice by load and locality |

**Attempts.** All three were reverted.

| Attempt | Result |
|---|---|
| While no neighbor is silent, an edge grants at most six stripes to a lease that it has adopted | The test's player gets no stream at any edge. An honest player that has lost only its own path to its edge sends the same requests |
| After 19 s, a debt reserves one slot and no longer closes the node | The test passes. But the node then accepts joins while a starved player lacks stripes, which `join_took_withdrawn_room` forbids. The node receives the same messages from both, so no rule in the node alone satisfies that promise and the test |
| Each account may learn only a subset of about 224 nodes, selected by a hash | The test passes, but two other scheduler tests fail: the scan of the emptiest nodes misses the subset, and an account's later players get no tickets. Storing the table was not tried |

**Fix.** Each now takes the missing fact from a server: see [modified-players](../modified-players.md).

**Tests.** `ModifiedPlayerTest`, `DisclosureTest.LimitOutlastsARestart` and `test_modified_players.py`.
