# A reused machine kept another cluster's controls, or another site's drain.

Status: fixed. Area: Operation.

**Found by** a tester. A staging cluster's `freeze-joins` and match serial stayed in force in the new cluster, whose `end-match` that edge refused.

**Cause.** Nothing in the state directory named its cluster or its site.

**Fix.** `controls-owner` names the cluster's first public key and the server. A server renames another cluster's controls, and ends another site's drain. Signatures could not
decide it: a site rightly keeps controls whose key has been retired.

**Cost.** A cluster whose secret was replaced without a rotation [lost its revocations](new-secret-restores-revoked-nodes.md), until a later fix. A directory that only 0.4.0
has used names no owner, and belongs to the first server that starts with it.

**Test.** `ReusedDirectoryKeepsNoDrainOfAnotherSiteAndNoControlOfAnotherCluster`.
