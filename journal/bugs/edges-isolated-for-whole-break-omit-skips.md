# If the edges cannot reach the origin for a whole break, players log only a `gap` for the match's last chunks.

Status: fixed. Area: Delivery.

**Found by** a model tester, as the cost of [isolated-edges-let-players-see-the-break](isolated-edges-let-players-see-the-break.md).
In the test, the outage starts 2 s before `end-match`, and the player logs 147 of the match's 184 chunks. A whole break is not
necessary: it happens if the outage lasts for 2 s after `end-match`. With 1.5 s, every chunk is logged.

**Cause.** Only the leader knows the match's last chunk. `MatchEnd::run_tick` waits one playout deadline for an edge to report it,
and then ends the session. After `start-match`, `ChunkSealer::find_match_end` no longer reports it either.

**Fix.** The [playback log](../playback-log.md) keeps the range after `ended`, and logs it when the record of the end arrives.

**Test.** `MatchEndLogTest.EdgesAreIsolatedForAWholeBreak`.
