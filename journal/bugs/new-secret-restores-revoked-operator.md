# A new cluster secret restored revoked operators.

Status: fixed. Area: Access.

**Found by** a tester who had lost `signing_seed` and followed the error messages. The revoked credential sent controls again.

**Cause.** Servers [discard the controls of another secret](reused-machine-keeps-foreign-controls.md), but `keys/operators` kept the revoked key.

**Fix.** When `configure` or `keygen` generates a cluster secret, it moves the operators to `keys/operators-of-previous-secret` and says so. The key directory does not
know who is revoked, so all credentials end. [Revoked nodes and accounts](new-secret-restores-revoked-nodes.md) have their own fix.

**Cost.** Each operator needs a new credential after such a replacement.

**Test.** `test_new_cluster_secret_ends_the_credentials_of_operators`.
