# A viewer whose line slowed while it played a lower rendition was raised beyond the line, and skipped.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `player_not_playing` in schedules 9800293 and 9800783.

**Cause.** The lower rendition still fitted, so the player had no estimate and stated no limit.

**Fix.** The player measures its line again when a raise is announced, which costs the edge one chunk. An offer that
arrives before the result is still taken. Gaps of 5 and 6 ms, as a clock of 1 ms gives them, now count as regular;
dividing the gaps by the packets' sizes was a wrong guess.

**Test.** `SlowLineTest.LineThatSlowedOnALowerRenditionIsMeasuredBeforeARaise`.
