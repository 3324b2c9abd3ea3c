# A running fog node with a retired token was listed as offline

Status: fixed. Area: Operation.

A model tester found it (fleet 20, `refused_node_listed_offline.py`). The scheduler dropped each check-in that no valid
token had signed.

It now also verifies a check-in against the last four retired generations, lists the node as `connecting`, and sends no
reply. Listing any unverified check-in would let a stranger fill the list. A retired secret may have leaked too, so such
a check-in replaces no entry that a valid one has renewed within 30 s, raises no duplicate, and can use only half of the
list.

Cost: up to four more MACs for an invalid check-in. A token that was never valid in this cluster stays unlisted, and the
manual now says which tokens are meant.

`FogNodeRegistryTest.BoxWithARetiredTokenIsConnectingButDisplacesNoValidOne` shows it. The script passes.
