# If no machine with the cluster's controls answers, a restored cluster can admit revoked accounts.

Status: open. Area: Access.

**Found by** a tester, as the rest of [two](restored-keys-count-as-first-deployment.md) [fixes](moved-origin-confirms-empty-controls.md). It takes an erased origin, and new sites while the
old ones are off.

**Fixed part.** New sites that were a majority of all servers confirmed each other's empty controls. Edges and schedulers now record an empty disk, as origins do. If the site list or any control
shows that the cluster is older, a majority must include a server that is not new, unless every server answers. Counting only the old servers was rejected: one lost site and one that
is off would then stop a cluster of three. `test_majority_with_empty_disks_waits_for_a_server_of_the_older_cluster` shows it.

**Cost.** Such a cluster admits nobody until an old site returns, or `set-sites` removes the absent ones.

**Open part.** The operator's directory is a copy from before the first `deploy`. Every disk that answers is then empty, and the operator's files equal those of the first deployment. No program
can tell the two apart, so it must wait for the absent sites in both or in neither. Waiting was the earlier behaviour, and [kept a first deployment from serving](first-deployment-waits-for-absent-site.md).
This part has no test.
