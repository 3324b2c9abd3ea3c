# After 60,000 undone controls, a returning edge ended the running match everywhere

Status: fixed. Area: Operation.

A model tester found it (operator 23, `returning_edge_ends_match_after_many_undos.py`).

The oldest undone controls of any kind lost their versions, so node ids pushed out the undo of `end-match`.

Only ids are evicted now. That passes the script, but a returning server would still have revoked a restored account
again. So the state also keeps the highest evicted version, and an id that is older than that and absent counts as
undone, in both directions of a merge.

That rule is dangerous on a server with an empty disk: if it evicted before it had the cluster's state, a merge would
remove every older revocation. Only a server that has caught up evicts.

Cost: a revocation that reached only an isolated server, and so was never confirmed, is dropped if 40,000 or more later
undos pass before that server returns.

`ControlStateTest.ReturningServerRestoresNoControlWhoseUndoIsOlderThanTheLimit` shows it. The existing test of the limit
now calls the eviction itself, and asserts the same. The script passes.
