# A session can end although faults kept its player out of contact for less than the grace period.

Status: open. Area: Ingest and players.

**Found by** the simulator: `session_ended` after 12.1 s of faults, in 1 of 500 severe schedules.

**Cause.** Traced only in part. A browser with 30% loss and a round trip of 400 ms is paused for 12 s, and needs 3 s more to
reconnect. It then receives packets from an edge for 2 s, but no status, and only a status extends the lease. All edges then crash for 5 s.
We do not know whether an update reached the edge in those 2 s.

**Fix.** None. Counting other packets as contact could let the lease outlast the edge's reservation, which only an update renews.

**Test.** `scenarios/known-bugs/random-9700537.toml` is expected to fail.
