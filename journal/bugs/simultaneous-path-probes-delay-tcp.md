# Players that lose large UDP packets at the same moment skip before they change to TCP

Status: fixed. Area: Delivery.

**Found by** a model tester's script, after [another fix](fog-stripes-hide-edge-mtu-black-holes.md): 6 of the 18 players
that changed to TCP did so 2.3 s after the others, and skipped 7 or 8 chunks each.

**Cause.** A measurement takes six full-size replies, and their padding may use 0.5% of an edge's egress. Beyond that,
the result is `undecided`, and the player measures again after 2 s.

In a second run, 12 players skipped one chunk each, just before their change. That was not traced, and has no test. Their
fog nodes had probably lost their feeds too, so the probes began only after a grant of direct stripes.

**What failed.** Two changes were rejected by reasoning, and neither was built. A higher limit gives unauthenticated
probes the bandwidth of admitted players. A change to TCP without a result moves all players of an overloaded edge.

**Fix.** The first objection holds only for unknown senders. A probe from the address of an admitted player's channel now
has an allowance of its own when the shared limit is used up: 16 replies, and one more in 10 s. That is less than the repair
of one chunk, which the same player may request anyway. An edge without free egress still answers without padding.

**Test.** `EdgePathMtuTest.PlayersThatProbeTogetherUseTcpWithoutASkip`.
