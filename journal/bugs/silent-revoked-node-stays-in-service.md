# A revoked fog node was fed and assigned until its next message

Status: fixed. Area: Fleet.

**Found by** random schedules 100000395 and 100000405, as `revoked_node_fed` and `revoked_node_assigned`.

**Cause.** Edges and schedulers looked a node up in the revocations only when it sent a message. A node that stayed silent
kept its feed for over 5 s, and was assigned for up to 3.3 s.

**Fix.** Both apply a revocation to their present nodes when it arrives.

**Test.** `scenarios/random/revoked-silent-nodes.toml`, which had 196 assignments and 495 late stripes.
