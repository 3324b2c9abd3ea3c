# An upgrade or a rollback after a rotation locked a running fog node out.

Status: fixed. Area: Operation.

**Found by** a model tester. A node ran through `rotate --retire-fog-tokens` and got the new `cluster.toml`. If its next start
was the upgrade from 0.2.0, or a later one was a rollback, it used the retired token.

**Cause.** The stored update applies only to its base, a hash of the configured token and cluster. 0.3.0 adds a hash of the
token alone, which a file of 0.2.0 lacks. It also left the old base in the file, so 0.2.0 discarded the update.

**Fix.** A file without that hash keeps its token if the node id and the server key equal the configured ones. The old cluster
file is gone, so the base cannot show whether the token changed too, but a token for one id and one secret is always the same.
The node then stores the new base.

**Test.** `IdentityStoreTest.TokenThatAnEarlierReleaseRenewedOutlastsANewClusterFile` and
`StoresANewClusterFileAsTheBaseForARollback`.
