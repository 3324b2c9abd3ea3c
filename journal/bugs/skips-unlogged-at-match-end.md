# A player that was offline at `end-match` never logged the chunks that it had missed.

Status: fixed. Area: Delivery.

**Found by** a model tester: delivery 9, `skips_unlogged_at_match_end.py`. 25 chunks had neither a `play` nor a `skip`.

**Cause.** The status that reports the end had no stream position, and the player then discarded its session.

**Fix.** Each edge records the last chunk of each track when the match ends. The status names the newest chunk up to
that one which is past its deadline, and the epochs before it. The player logs those before it reports `ended`. The
status has no `latest_sequence`, so released players ignore the rest.

**Other options.** The edge's present position would include what the encoder sends after the match. The chunks that are
not yet due needed [a second fix](last-chunks-of-match-unlogged.md).

**Limit.** An edge that starts after the end does not know where it was. A player that hears only such edges logs the
`gap` alone.

**Test.** `MissedMatchEndTest`, within and beyond the grace period, and across a restart of the origin. The script
passes with 34 skips.
