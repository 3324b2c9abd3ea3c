# A player behind a long TCP queue logs a skip over 3 s late

Status: open. Area: Delivery.

**Found by** the saved schedule 810133: `skip_not_logged`, for one chunk.

**Cause.** With 30% loss and a round trip of 400 ms, the statuses of both edges are 3 to 4 s old when they arrive. The player has 8 stripes
of the chunk, and no status says that it has expired. The run ends 3.1 s after the deadline, with the player still waiting.

**Fix.** None.

**Test.** None. `random-810133` shows it at efe7b2cf, and passes since then without a fix.
