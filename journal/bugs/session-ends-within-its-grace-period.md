# A session can end although faults kept its player out of contact for less than the grace period.

Status: open. Area: Ingest and players.

**Found by** the simulator: `session_ended` after 12.1 s of faults, in 1 of 500 severe schedules.

**Cause.** Not traced.

**Fix.** None was attempted.

**Test.** None. Its schedule, 9700537, no longer shows it, and neither does any of 2,000 new ones.
