# If no machine with the cluster's controls answered, a restored cluster could admit revoked accounts.

Status: fixed. Area: Access.

**Found by** a tester, as the rest of [two](restored-keys-count-as-first-deployment.md) [fixes](moved-origin-confirms-empty-controls.md). It takes an erased origin, and new sites while the
old ones are off.

**First fix.** New sites that were a majority of all servers confirmed each other's empty controls. Edges and schedulers now record an empty disk, as origins do. If the site list or any control
shows that the cluster is older, a majority must include a server that is not new, unless every server answers. Counting only the old servers was rejected: one lost site and one that
is off would then stop a cluster of three. `test_majority_with_empty_disks_waits_for_a_server_of_the_older_cluster` shows it.

**Cost.** Such a cluster admits nobody until an old site returns, or `set-sites` removes the absent ones.

**Second fix.** The operator's directory may be a copy from before the first `deploy`. Every disk that answers is then empty, and the files' contents equal those of the first deployment, so we had
thought that no program can tell the two apart. Their metadata can: `never-deployed` now has the change time of `signing_seed`, which no copy preserves. Waiting in both cases
[kept a first deployment from serving](first-deployment-waits-for-absent-site.md).

The same mistake had two more forms. With an unchanged list of sites, an erased origin took any deployment for the first, so each later `deploy` now leaves the file `redeployed` on all machines.
And a replaced `cluster_secret` made `configure` write `never-deployed` again.

**Cost and limit.** If the directory is copied, or its keys get another owner or mode, before the first `deploy`, that deployment waits for all sites.

**Third fix.** Servers that lost their state directories after the only `deploy` still looked like a first deployment, and so did a snapshot of the operator's file system, which preserves the change time. Each server now creates a file in
`/etc/fogrelay/started/` once it has had the controls, and treats that like `redeployed`. A marker from `deploy` would race with the first start, and a time limit would be a guess.

**What cannot be fixed.** If such a snapshot is deployed to machines that are erased whole, while all others are off, every disk that takes part equals that of the first deployment.

**Tests.** `test_copy_from_before_the_first_deployment_is_no_first_deployment` and `test_deployed_servers_with_empty_disks_wait_for_the_absent_site`.
