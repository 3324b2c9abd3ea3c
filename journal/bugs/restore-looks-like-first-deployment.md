# If no machine with the cluster's controls answers, a restored cluster admits revoked accounts.

Status: open. Area: Access.

**Found by** a tester, as the rest of [two](restored-keys-count-as-first-deployment.md) [fixes](moved-origin-confirms-empty-controls.md). It takes an erased origin, and new sites while the
old ones are off. Either the new sites are the majority, or the operator's directory is a copy from before the first `deploy`.

**Why it stays.** In both cases, every disk that answers is empty. With the early copy, the operator's files also equal those of the first deployment. No program can then tell the two apart, so it
must wait for the absent sites in both or in neither. Waiting was the earlier behaviour, and [kept a first deployment from serving](first-deployment-waits-for-absent-site.md).

**Left to try.** For the majority of new sites, the operator's directory does know that the cluster is older. `deploy` could give each machine the ids of the sites that have run before, and only those would
count towards a quorum. That was not attempted.

**Test.** None.
