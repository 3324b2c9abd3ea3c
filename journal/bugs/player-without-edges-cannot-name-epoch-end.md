# A player that crosses an epoch through fog nodes, and never reaches an edge again, logs only a gap.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in 2 of 1,500 schedules.

**Cause.** The origin publishes chunks while it is cut off from all edges, and then restarts. Only an edge, or the new epoch's first
chunk, names the last of them. The player gets neither before it exits, but logs skips of the new epoch.

**Earlier judgement.** None is possible. In the trace, the last status that reaches the player names chunk 65, at 7.9 s, and no edge had a later
one then. From there to its exit, it hears no edge and never has 20 stripes of a chunk. Its input is thus the same
whether the old epoch ended at 65 or later, and a guess would log skips of chunks that never existed. Fog nodes could relay a signed
epoch start, but the same fault can cut those off too. The checker excuses unknown chunks only at the end
of a session, and we did not extend that excuse.

**Fix.** Fog nodes relay the signed records; see [playback-log](../playback-log.md). They are the only path on which such a player
hears of the new epoch at all.

**Test.** `RelayedIndexTest` and `scenarios/random/random-10000842.toml`.
