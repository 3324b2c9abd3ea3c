# Excluded fog nodes kept the viewers that nobody else could take, and earned nothing

Status: fixed. Area: Accounting.

A model tester found it (fleet 3, `excluded_nodes_serve_without_credit.py`): 36% of the delivered bytes were credited.

A suspended node marks its subscriptions as ending, and serves them until they are replaced. Its heartbeat counted only
needed and revocable slots, because it was designed for matching. The ledger read the same counts as "nothing is sent".

The heartbeat now has `ending_count`, which only the ledger uses. Repeating the last count of a suspended node would
also help released nodes, but would give an allowance to a node that has lost its viewers, so it was not done.

`SmallEdgeCreditTest.CoversExcludedNodesThatKeepTheirViewers` shows it. The script now gives 99.9%.
