# Under severe faults, a player can skip a chunk of which 20 intact stripes arrived in time.

Status: open. Area: Delivery.

**Found by** the simulator: 4 of 300 schedules from seed 9,900,000 break `decodable_chunk_skipped`, and 3 saved ones.

**Cause.** We read the assembler's state at the first such skip of each.

- In four, a corrupt stripe had spoiled the chunk, and the player discarded intact stripes with it. If no edge answers the
  audit, it discards every fog stripe of the chunk.
- In three, it had stored only 18 or 19 stripes. The others probably came on an edge's channel that it had replaced, and whose key
  `ChannelClient` erases. That is not confirmed.

**Fix.** The [most frequent cause](left-subscription-loses-delivered-stripes.md) is fixed. Untried: decoding without each
node's stripes in turn, and keeping a replaced channel's key while the lease is active.

**Test.** `test_scenario_meets_its_floors[unmeasured-overload]`, with 132 such skips, and
the schedules `random-10539` and `random-13959`. Each is an expected failure if it breaks this rule and no other.
