# A first deployment admits nobody while one of two sites is off, if `configure` ran twice.

Status: open. Area: Operation.

**Found by** a model tester: `configure`, a second site, `configure`, and the first `deploy` with one site off.

**Cause.** An origin with an empty disk takes a site list version above 0 as proof of an older cluster, and waits for that
cluster's controls. `configure` raises the version without any deployment. That rule keeps a moved origin from admitting revoked
accounts, which is worse, so it stays.

**Fix.** None was attempted.

**Test.** None.
