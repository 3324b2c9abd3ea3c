# A player switched to a keyframe that was too old to request, because it had declined another offer long before.

Status: fixed. Area: Delivery.

**Found by** the simulator: `no_edge_asked` in the schedules 12000373 and 12001333.

**Cause.** A player without video takes [any keyframe](distant-player-declines-every-switch.md) once it has declined offers for 4 s.
Only a switch or a low playback delay reset that timer. In 12001333, a late player declined one offer, and withdrew its request. Eight seconds
later it took the first offer for its next request, although a newer keyframe followed 66 ms later.

**Fix.** The timer is also reset once the player has needed no switch for two playout deadlines. A shorter interruption keeps it, so that an
oscillating estimate strands nobody. Both schedules now keep the rule.

**Cost.** Such a player switches one round trip later, or up to 4 s later if all offers are too old.

**Test.** `StrandedViewerTest.DeclinesAnOldKeyframeAgainForALaterRequest`.
