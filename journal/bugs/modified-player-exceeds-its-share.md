# A modified player can hold four streams, close a fog node to joins, and list more homes after a restart.

Status: open. Area: Access.

**Found by** a code review (K16). Each needs a valid account, and revoking it ends them. No fix was built.

| Bug | Cause | Options considered |
|---|---|---|
| One lease gets a whole stream at each edge | Edges adopt a lease without asking another server | An honest player takes a whole stream from a second edge when its first is silent, so the first cannot be required to agree. A scheduler could sum each player's grants afterwards, as it counts streams, which needs claims from every edge for every player |
| A player that a fog node has shed keeps that node closed to joins for 2 minutes | The node believes `lacks_replacement` | A starved player sends the same message. A shorter limit would give its slot to a new viewer |
| A scheduler's restart resets the limit of 256 disclosed nodes | `DisclosureLimiter` is in memory, and names nodes by their channels | Storing it needs node ids, at three times the memory. A fixed subset for each account would override the choice by load and locality |

**Tests.** Both tests of `ModifiedPlayerTest`, and `DisclosureTest.OpenBugLimitOutlastsARestart`, are expected
failures.
