# A skip at the moment of admission was logged for the wrong track.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` and `switch_not_at_keyframe` in schedule 14000941.

**Cause.** On a very slow line, the status that admitted a player to a lower rendition arrived after its first chunk's deadline. The
player logged that skip before it reported the rendition, so the output attributed it to the initial track.

**Fix.** The player sets the rendition when it selects the track, before it handles the status. This has no cost.

**Test.** `scenarios/known-bugs/random-14000941.toml` fails if it breaks either rule. It is in that directory because it still
breaks `direct_stripe_stopped` for another player, which we did not trace. There is no unit test.
