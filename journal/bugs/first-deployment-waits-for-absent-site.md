# A first deployment admits nobody while one of two sites is off, if `configure` ran twice.

Status: fixed. Area: Operation.

**Found by** a model tester: `configure`, a second site, `configure`, and the first `deploy` with one site off.

**Cause.** An origin with an empty disk takes a site list version above 0 as proof of an older cluster, and waits for that
cluster's controls. `configure` raises the version without any deployment. That rule keeps a moved origin from admitting revoked
accounts, so it must stay.

**Fix.** `configure` writes `never-deployed` when it creates the keys. The first `deploy` that reaches an origin removes it, and leaves
`first-cluster.toml` on the origins. Only a version above that file's proves an older cluster. A moved origin and a restored backup
get no such file, and wait as before.

Not raising the version would be simpler, but an app that shipped with the first `cluster.toml` would never learn of the second site.
A key in `origin.toml` would stop an earlier release after a rollback.

**Tests.** `test_only_the_first_deployment_records_its_site_list_version` and
`test_new_origin_waits_for_sites_only_after_the_first_deployment`.
