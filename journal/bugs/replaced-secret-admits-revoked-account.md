# After a replaced `cluster_secret`, a new site admits a revoked account if no origin has the revocation.

Status: open. Area: Access.

**Found by** a model tester. The lone origin lost its disk or missed `revoke-accounts`, the secret was replaced, and a site was added: 4 of 4 runs. `status` lists the revocation as only on some servers.

**Cause.** The sites keep their controls, but their signatures are void, and an origin signs only its own stored state again.

**Fix.** None was attempted. Repeating the controls that `status` names ends it.

**Test.** None.
