# The checker reported unlogged skips for a player that exits behind a TCP queue of several seconds.

Status: fixed. Area: Tests.

**Found by** the simulator: `skip_not_logged` in 2 of 700 schedules.

**Cause.** At 25.3 s, a lagging connection delivered stripes of the chunks 145 to 148 of the previous epoch. Their short headers have
no epoch, and `SequenceTracker` assigned them to the new one, which was at chunk 32 and never passed 85. The checker then took all
later chunks as named, some of them seconds before they existed.

**Wrong guess.** We had blamed the player, which waits a playout deadline from a stripe's arrival if no status dates the chunk.
The rule allows that, and the player reports a `gap` for those chunks.

**Fix.** While the new epoch still uses long headers, a short one that is nearer to the previous epoch's end, and not beyond it,
belongs to that epoch. The rule is unchanged. A review limited this to a player that has heard of a new chunk within the last second:
after an outage, it had hidden unlogged skips (`ScriptedRun.AShortHeaderAfterAnOutageNamesAChunkOfTheCurrentEpoch`).

**Test.** `SequenceTrackerTest.AssignsAShortHeaderToThePreviousEpochOnlyNearItsEnd` and `scenarios/random/random-11000165.toml`.
