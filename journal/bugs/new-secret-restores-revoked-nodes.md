# A cluster secret that was replaced without a rotation discarded the revocations of nodes and accounts.

Status: fixed. Area: Access.

**Found by** a tester, with the [same fault for operators](new-secret-restores-revoked-operator.md). `status` no longer listed the revoked node. Release 0.4.0 kept that revocation, but not those of accounts.

**Cause.** Servers discarded the controls of another secret, and enrolment codes and viewer tokens do not depend on that secret. A server could not tell this case from a
[reused machine](reused-machine-keeps-foreign-controls.md), whose node ids belong to another fleet.

**Fix.** The key directory lists its secrets in `cluster_secret_history`, and a new `cluster_secret` names those that it replaces. A server whose controls belong to one of them keeps all but
the site list, and an origin signs them again. The ids of accounts derive from the secret, so each server derives them again from the names in its audit log. A directory of 0.4.0 has no history,
and its new secret replaces any other.

| Option | Verdict |
|---|---|
| Compare the enrolment public key | A ring has it only after a rotation, and it changes with `enrolment_secret` |
| A further key file on each machine | An operator who copies `cluster_secret` by hand would omit it |
| **A comment line in `cluster_secret`** | Chosen. It travels with the secret, and 0.4.0, which rejects unknown keys, still reads the file |
| Keep the old secret on disk, for the ids | Rejected at first, because it may have leaked. But a rotation keeps it for the ids too, and it opens nothing else in the new cluster |

**Second fix.** `keygen` and `configure` store the secret of the ids in `keys/viewer_id_secret`, and a new `cluster_secret` carries it in a second comment line. The ids then stay, so the origins sign the revocations as they are, and
`sessions` finds the earlier records. Sending the names to the origins was rejected: one that was down would sign a guess for the whole cluster.

**Limit.** The conversion remains for a directory of 0.4.0 whose secret is deleted before this release's first `configure`. Origins never get the names of accounts, so they cannot sign the converted revocations. A server that was down during `revoke-accounts`, or is new, lacks them until the command is
repeated. `status` asks for that, with "No origin has signed the controls". A model tester showed the reverse too: if a server was down during `restore-accounts` for one of
several accounts that one command had revoked, it revokes them all again, because its audit log does not say which. `status` then shows "Controls differ" until the command is repeated.

**Tests.** `ControlFileTest.ReplacedSecretKeepsTheRevocationsOfNodesAndAccounts` and `test_replaced_cluster_secret_keeps_the_revocations`.
