# A report on a fog node counts only with the receipt of its grant.

**Problem.** A scheduler counted corruption reports and loss votes from any account. Three accounts without a ticket
banned an idle node, and 18 banned a full one.

| Option | Result |
|---|---|
| The node confirms the subscription | Not built: a corrupt node would withhold the confirmation |
| Look the account up in `DisclosureLimiter` | Not built: a restart empties that table, and a node's reconnection changes its key |
| Each `SourceReport` repeats the grant's MAC of the account, the node and the hour | Chosen: no state, and one SipHash for each source |

**Limits.** A receipt proves a ticket, not a delivery. An account can get tickets for 256 nodes of a scheduler, so three
accounts that hold tickets for the same idle node can still ban it. A subscription loses its vote after 12 to 13 hours.
