# The checker took a player's own keyframe hold for a shortage

Status: fixed. Area: Tests.

**Found by** a design review of 0.4.0. `rendition_lowered` excused a step down after any release later than half the deadline. The keyframe hold
lasted 1.2 s, so every player had that excuse at every keyframe, and the rule could not fail after a fault.

**Fix.** A delay counts only if the chunk was not decodable at half the deadline. Two cases need care:

- A player that steps down never plays the late chunk, and it stops fetching that track. So the checker notes the first undecodable chunk at the
  player's first request for the lower track. Judging it at the switch itself would let the player cause its own evidence again.
- An edge sends its refusal with the offer, to players that need it and to others. It counts only for a player that has lost a node and whose
  working sources cover fewer than 20 stripes. The faults of the scenario say which nodes work, and not the player.

**Limit.** A player that defers its own repairs beyond half the deadline still makes a chunk late. The checker cannot tell that from a slow edge.

**Test.** `ShortageTest` in `rendition_test.cpp`.
