# A player that switches renditions just after an outage of all edges may log only a gap.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_not_logged` in schedules 14000286 and 14000641. Both fail on 93ab6606 too.

**Causes,** from the players' traces and the code. A player gets no statuses for a track that it has left.

- 14000286: a rendition stops while the edges are cut off from the origin for 5 s, and its last 17 chunks do not reach them before
  their offer. `SwitchPoints::find_successor` ends the track after the last chunk that the edge has received.
- 14000641: all edges and the origin restart, and the new epoch's first chunk expires during a partition. The player crosses to that
  epoch, and switches 0.2 s later, before it has learned where the old one ended. `is_offer_usable` does not test for an open epoch.
- A model tester showed a third case on real processes, with a packet filter for one track. A rendition stops before a restarted edge
  has received any of its chunks, and 4 of 4 viewers log only gaps for 26 chunks. `offer_live_track` ends the track at the player's position.

**Earlier judgement.** Not attempted: it was found too late to bound the side effects. The offer could end at the origin's last published chunk. A
player could decline offers while an epoch is open, but that may block a necessary switch for 30 s.

**Fix.** An offer ends a stopped track at the index's last chunk, and the [playback log](../playback-log.md) keeps the ranges of a
track that it has left.

**Test.** `scenarios/random/random-14000286.toml`, `random-14000641.toml` and `random-15009503.toml`.
