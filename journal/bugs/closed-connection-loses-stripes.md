# A player can skip a chunk whose last stripes arrive on a connection that it has closed.

Status: open. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in 2 of 1,500 schedules.

**Cause.** In 10000117 a browser's driver discards two stripes of fog nodes before the player sees them, probably because it has
closed their connections after a timeout. In 10000195 an edge that has sent no status for 10 s still sends stripes, for which the player has no key.

**Attempt.** Keeping the key of a channel that the edge has reset did not change 10000195.

**Test.** `scenarios/known-bugs/random-10000117.toml` is expected to fail.
