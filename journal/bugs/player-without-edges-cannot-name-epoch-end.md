# A player that crosses an epoch through fog nodes, and never reaches an edge again, logs only a gap.

Status: open. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in 2 of 1,500 schedules.

**Cause.** The origin publishes chunks while it is cut off from all edges, and then restarts. Only an edge, or the new epoch's first
chunk, names the last of them. The player gets neither before it exits, but logs skips of the new epoch.

**Fix.** None is possible in the player, which has never received those numbers. The checker excuses unknown chunks only at the end
of a session, and we did not extend that excuse.

**Test.** `scenarios/known-bugs/random-10000842.toml` is expected to fail.
