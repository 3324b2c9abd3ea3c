# After a failover that pauses the stream for about 2 s, players log a `gap` although no byte is missing.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with [standbys whose input was late](late-standby-repeats-input.md). After the `gap`, native players
discarded 19 frames, up to the next keyframe. In virtual time, a player without fog nodes logs it with a skew of 2 to 3 s, and not
with 1.8 s. Players with 3 or 24 fog nodes did not log it there.

**Cause.** The header of the new epoch's first chunk shows that nothing is missing. `ChunkAssembler::cross_epoch` waits for that
header only until one playout deadline after the origin time of the last played chunk. After a longer pause, it reports a gap if it
learns of the epoch before it has decoded that chunk.

**Fix.** After a played chunk, the player waits for the header until the first chunk's own deadline. That can delay a true gap.

**Test.** `FailoverGapTest.LosslessFailoverToALateStandbyLogsNoGap`. It does not cover the tester's
other case, the loss of one frame with input in bursts of 2 s.
