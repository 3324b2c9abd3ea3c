# A player that exits behind a TCP queue of several seconds logs only a gap for its last overdue chunks.

Status: open. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in 2 of 700 schedules.

**Cause.** The player runs about 3 s late, and no status has yet named the next chunks. A stripe does not state its chunk's age, so
the player waits the whole playout deadline from its arrival. The session ends first.

**Fix.** None. The last played chunk gives no upper bound on the next one's origin time, because the encoder may have stalled.

**Test.** `scenarios/known-bugs/random-11000165.toml` is expected to fail.
