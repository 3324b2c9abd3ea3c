# A fog node that restarted during a download kept rejecting a site list from before a rotation

Status: fixed. Area: Operation.

A model tester found it (operator 24, `fog_node_rejects_site_list_after_rotation.py`).

A running node trusts all earlier signing keys for the list, but stored only the active one. The same happened without a
restart, when an idle node woke. The identity now includes the earlier keys. Only an edge can deliver a list, so a
retired key alone gives a thief nothing.

`IdentityStoreTest.KeepsTheKeyThatSignedTheSiteListBeforeARotation` shows it. The script passes.
