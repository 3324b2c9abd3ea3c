# Slow lines and a burst at any edge stopped the joins at all edges

Status: fixed. Area: Delivery.

The simulator showed it (K5): `national-match-day.toml`, cut to 16 sites, admitted in bursts. A model tester saw an
edge's death stop joins for 12 s because one viewer skipped on its own line.

We expected debts to be the cause. A trace of 16 sites with 1,000 players each showed none in the surge. Every stop was
the rule for overload: over 0.5% of the viewers skip or are silent, and some edge sent over 90% for a second. Slow lines
and silent leavers meet the first condition permanently. The catch-up of joins and raises meets the second, and each
stop collected the next burst of joins.

Players that are silent or limited by their own line now count only from 1%, and only with a saturation that is measured
as a queue or lasts 2 s. Other skips count as before. A silent neighbor no longer combines with slow lines. Besides, a
lowered player stops only its own edge's joins for its first 3 s, if that edge's ledger covers its return.

These are single runs of 16 sites with 1,000 players each, at `--bitrate-scale 0.1`. The full 4,000 per site were not
run.

| | Seconds in which joins stopped | Wait, p99 | Carried of 16,000 | Violations |
|---|---|---|---|---|
| Before | 52 | 8.4 s | 15,593 | 139 |
| After | 10, of which 5 in the power cut | 2.5 s | 15,630 | 137 |

The violations are `no_second_edge_asked` and `join_overtook_lowered_player`. Their listed examples are all of the
viewers on slow lines, as [before](../national-match-day.md#slow-lines), and this change does nothing for them. With all
of these admission fixes, `final.toml` carries 3,628 and `match-day.toml` 3,995, without a violation (seed 1).

A starved player [in a nearly full cluster](starved-viewer-stops-all-joins.md), a lowered one that its edge cannot restore, and a lasting saturation while over 1% skip still stop all
edges. The checker's rules `join_overtook_lowered_player` and `admitted_during_overload` concern the whole cluster, so
they require it. Pacing the catch-up of joins below 90% was considered, but raises at one keyframe cause the same burst.

The tests are `OverloadDetectorTest.ImpairedPlayersCountOnlyWithALastingSaturation` and
`CountryTest.LoweredPlayerThatItsEdgeCanRestoreStopsNoOtherEdge`.
