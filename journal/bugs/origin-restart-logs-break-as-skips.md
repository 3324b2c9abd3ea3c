# After an origin's restart in a break, a player that had missed `end-match` logged chunks of the break as skips.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. Players were suspended for 10 s around `end-match`, and each logged 1 or 2 such skips. It is the
remainder of [break-logged-as-skips](break-logged-as-skips.md).

**Cause.** A restart advances the key id as the end of a match does, so the player counted every chunk of a new epoch as part of
its match. That also released the held skips of the break's earlier chunks.

**Fix.** A new epoch continues the match only if no verified chunk before it has shown the end.

**Wrong guess.** We also delayed the skips of the new epoch's own chunks. They already wait 2 s from their arrival, because the
player has no clock for that epoch.

**Test.** `MatchEndLogTest.PlayerWithoutEdgesSkipsNoChunkAfterAnOriginRestartInTheBreak`.
