# After a change of account during a switch, the log had skips of the track that the player had left.

Status: fixed. Area: Delivery.

**Found by** the simulator: 100064018, as `no_edge_asked`.

**Cause.** The log moved to a track only at its first event, so the next session inherited the end of the old track.

**Fix.** A session that ends after a switch moves the log's position to the new track. A successor on another track reports a `gap`, as after any
change of rendition between accounts.

**Test.** `SessionEndTest.LeavesTheLogAtTheTrackOfItsLastSwitch`.
