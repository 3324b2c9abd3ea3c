# A late player on a narrow line takes a restoration that it cannot catch up with

Status: fixed. Area: Delivery.

**Found by** the saved schedule `random-narrow-line-seed-2` (`player_not_playing`). A player on 415 kbps, whose edges lacked CPU time, played nothing for 4 s.

**Cause.** We suspected the link estimator and the prober, but the estimate was exact throughout. Within 2 s of each step down to 125 kbps, the player took its restoration to 300 kbps,
even with playback over 1.4 s behind. On a narrow line a player fetches its backlog by repairs before it takes new sources. The slow edges refused those repairs
as too late, so it skipped every chunk until it stepped down again.

**Fix.** A player whose line limits its rendition declines a higher one while playback is over 70% of the playout deadline behind. Other players keep the threshold of 100%.

**Not in use.** Ending the wait for the backlog once playback passes the deadline raised the played share of the window only from 0 to 38%.

**Still open.** That player still skips. A catch-up that fails for another reason still keeps it without sources for up to 4 s (`has_backlog` in `player.cpp`).

**Test.** `StepDownTest.LatePlayerOnANarrowLineDeclinesItsRestoration`.
