# `set-sites` repeated after a rotation left the edges with different controls for good

Status: fixed. Area: Operation.

A model tester found it (operator 20, `repeated_set_sites_leaves_digests_different.py`). Both signatures of the list had
one version, so neither replaced the other in a merge.

Lists of one version are now ordered by the time of their request, and then by their bytes, so that states of earlier
releases converge too. The time is a member of its own, because release 0.2.0 recomputes the version from the list.

Cost: if two signatures from before the upgrade meet, the bytes decide, and may select the older one. Another
`set-sites` replaces it.

`ControlFileTest.LaterSignatureOfOneSiteListWinsAlsoAfterARestart` shows it. The script passes.
