# A standby whose input had stalled repeated it after a takeover.

Status: fixed. Area: Origin.

**Found by** a tester. The RTMP connections of both standbys stalled for 6 s, and the leader died 1 s before the end. Viewers and `fetch` stepped back by 121 frames.

**Cause.** `ChainTail::covers_run` took input that arrives over 6 s after the leader's for that of a restarted encoder, which repeats its timestamps.

**Fix.** Each run has its lag: by how much its arrival trails its media time, since the timestamps last stepped back. The lag does not count as skew. It decreases by 1% of the
elapsed time, so that an encoder's slow clock adds none. The successor also reads as much more of the chain as its input is behind, up to 30 s, because a connection with
other timestamps needs common bytes to find their offset.

**Test.** `StalledStandbyTest`.
