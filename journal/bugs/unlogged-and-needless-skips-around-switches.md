# Around a switch, a player could skip a delivered chunk, omit video without a `gap`, or leave a chunk unlogged.

Status: fixed. Area: Delivery.

**Found by** the simulator: cause 10. These are three small errors.

**`delivered_chunk_skipped`** (9605631, 9609307, 9609493, 9609527, 9609870). A player that returned to a track within 2
s could start at a chunk whose stripes it had discarded. It remembered only what it knew at the first switch, but edges
send for another round trip. `Timeline` now authenticates the stripes of each track that it has left, and a return
starts after the newest. A margin of one round trip would have been simpler, but fails if the update is lost.

**`omission_not_logged`** (9608413). The edge offered the keyframe at which the old track resumed after an outage. The
player then never saw that chunk's discontinuity. Such a keyframe is no longer a switch point. Setting `has_gap` instead
would not work, because players refuse that for a track that continues. A switch just after a failover now waits one
more keyframe.

**`skip_not_logged`** (9601925). While an offer waited, the player discarded its repetitions, which name newer chunks. A
repetition now replaces the offer, and keeps its timeout.

**Tests.** `SwitchAccountingTest.ReturnToATrackStartsAfterItsDiscardedStripes`,
`ChunksThatARepeatedOfferNamesAreLoggedIfTheEdgeThenFails` and
`SwitchPointsTest.DiscontinuityOfTheOldTrackIsNoSwitchPoint`. The seven seeds pass, but other changes had already
reshuffled five of them into passing, so the tests are the evidence.
