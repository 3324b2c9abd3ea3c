# An edge stops admitting for its own overload, or for a shortage that rates show

## Problem

Every edge relayed the ages of six observations, and origins relayed two more. Joins stopped everywhere if some edge was saturated
while over 1% of some nine edges' players skipped. The two need not be related: with 1.5% of the lines below the lowest rendition, one
edge of 12 on a fifth of its link left 1,210 of 2,558 viewers admitted. One refused player also stopped its edge, and one player that
stayed lowered for 3 s stopped all. Among 12 million viewers each of these conditions always holds somewhere.

The checker's rule had the same cluster-wide definition, so it had to change first. It now judges each edge by the players that this
edge serves, and adds two duties: see [overloaded edges](../docs/promises.md#overloaded-edges).

## Options

| Option | Verdict |
|---|---|
| Stop an edge only while it is saturated itself | A prototype admitted all 2,558. But nothing then protects the players of an overloaded edge in a full cluster |
| Subtract each edge's shortfall from its neighbors' budgets | Not built. Eight neighbors stand for the cluster, so on 300 sites each counts 37 times, and a partition between edges hides the shortfall |
| Reserve bandwidth for every skipping player | Not built. 1.5% of the audience is a fifth of the edges, and no bandwidth helps those lines |
| Origins sum two rates from the polls | Chosen. Every edge that admits already polls them ten times a second, so the sum is exact and needs no further packet |

Each edge reports a `CapacityBalance`. Its shortfall is a whole stream for each starved player, each lowered one that it cannot restore
itself and, while it is overloaded, each one that skips. Its spare rate is the lesser of its ledger's free capacity, with revocable
raises, and its idle egress below 90%. Joins stop while the first sum exceeds the second. The checker counts room up to 100% and ignores
the reserve, so the edges are stricter than the rule by a wide margin. Skips have [since](kickoff-admission.md) been compared with the idle egress alone.

At its own edge, a refused or lowered player now costs joins one stream instead of stopping them. A withdrawal still stops them, since
it must not free room for a join.

An overloaded edge must not serve players that others admit meanwhile. A lease has its time of admission for that. This compares two
servers' wall clocks, so an edge whose clock is ahead makes its players look new, but only to an overloaded edge.

## Results

| Scenario | Before | After |
|---|---|---|
| 12 sites, 2,558 viewers, one slow edge: admitted | 1,210 | 2,558; wait p99 0.9 s; 98.5% without a skip, which is all but the slow lines; no violation |
| `admission/one-slow-edge.toml`: wait p99 | 4.4 s | 1.2 s |
| Random schedules with `admitted_during_overload`, `join_overtook_lowered_player` or `join_took_withdrawn_room`, of 200 | 0 | 0 |
| `admission/thousand-sites.toml` at a tenth of the bitrate, 12 CPU-minutes | Not run | All 8,160 admitted; wait p99 1.2 s; only the 160 slow lines skip |

## Hopeless lines

`test_hopeless_lines_stop_no_join` admitted 87 to 94 of 100 viewers on seeds 1 to 4, against 97 to 100 with 0.3.0.

**Wrong guess.** We expected local admission to fix it. It admitted 86 to 96. A trace of the budgets showed a stop for only about 10 s.
In the rest of the run, joins had a budget of 100 to 350 kbps and asked for 425. The rendition of a join was chosen by the headroom,
which includes what the edge keeps for other edges' deficits, so the player waited for a rendition that did not fit. A player that has
waited for 2 s now gets the rendition that fits the budget of joins. An overloaded edge also no longer counts its neighbors' slow lines
in its shortfall. With both changes, all four seeds admit 100; they were not measured apart.

## Scans

The count of silent players scanned all sessions every 250 ms. The ledger now counts leases by the 250 ms interval of their last
renewal. Held sessions expire from an ordered set, and each tick checks the access of a tenth of the sessions with direct stripes.
`shed_load` still visits all grants, but only while the edge exceeds its capacity or its backlog budget.
