# A new `cluster.toml` made a fog node discard its renewed token

Status: fixed. Area: Operation.

Two model testers found it (operator 4, `new_cluster_file_discards_renewed_fog_token.py`, and fleet 4,
`new_cluster_file_locks_out_node.py`). The manual's procedure after a leak locked out every node with a token file.

The stored update applied only while one hash over the configured token and cluster was unchanged. A new cluster file
thus brought back the configured token, which had been retired. The file now has a second hash over the token alone, and
the renewed token applies while that matches. A file of an earlier release gains it at the first start.

I considered keeping any stored token with the right node id. That would override a token that an operator has issued to
replace a retired one. So a node that gets this release and a new cluster file in one step still loses a token that
0.2.0 stored.

`IdentityStoreTest.RenewedTokenOutlastsANewClusterFileButNotANewToken` and `MigratesTheUpdateOfAnEarlierRelease` show
it. Both scripts pass.
