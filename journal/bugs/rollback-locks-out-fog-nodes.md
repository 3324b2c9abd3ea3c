# After the documented rollback to 0.3.0, no fog node connected

Status: fixed. Area: Operation.

**Found by** a model tester (`rollback_locks_out_fog_nodes.py`). 0 of 2 nodes served 75 s after the rollback.

**Cause.** With a new list of sites, a node stored the public keys of the upgrade's rotation. The servers returned to their backup's keys,
and the node's earlier program kept using the stored ones. A node with an enrolment code compared only its token with the service's.

**Fix.** While the token is the one that the node started with, the top-level keys of `updated_identity.toml` stay those that came with
it. The later keys go into `[[rotated_keys]]`, which earlier programs ignore. A file of 0.4.0 is rewritten at the start. An enrolled node
that gets no answer also takes the service's identity if only the keys differ.

**Rejected.** Storing the first token at the top level too would survive a rollback after a renewal. But a node that alone returns to
0.4.0 would then lose its renewed token, which `--retire-fog-tokens` makes fatal.

**Going back to 0.4.0.** That release renews tokens in a rotation, so a restore of all files from before one still locks out a node
without an enrolment code: 1 of 2 served. 0.4.0 reads the present keys, so the manual now keeps `keys/` and restores only the state. With a
rotation since the backup, 2 of 2 nodes then served, a revocation from before it held, and `status` had no problem.

**Test.** `IdentityStoreTest.EarlierReleaseReadsTheKeysThatBelongToAnUnrenewedToken`. The script passes, with 2 of 2 nodes.
