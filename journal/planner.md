# A planner that reads a scenario

## Problem

`fogrelay plan` assumed equal fog nodes with one stripe each, that every player can reach. It was exact for `final.toml`,
and 21% high for edges of 400 Mbps with 300 uplinks of 10 to 50 Mbps (now `unequal-uplinks.toml`).

## Options

Running the simulator is exact, and takes 15 CPU-minutes for a 3,000th of the audience. A factor fitted to the measured
runs would go stale with the next change to admission. The model instead calls the functions that the roles call, and
finds by bisection the moment of the join window at which the edges have no room left.

| Mechanism | Source |
|---|---|
| Planning rate, from the mean, the peak and the buffer | `get_planning_rate` |
| Whole slots of each node; its feeds, from its share of its pool | `get_slot_count`, `get_node_width` |
| The reserve for few or unequal nodes | `get_cut_excess`, `get_cut_reserve` |
| The room that one more join needs at each edge | `AdmissionPolicy`, `get_cheap_join_room` |
| NAT | A maximum flow. The reachable sets are nested, so one pass from the symmetric players up finds it |
| Who is admitted | The groups' join windows: a group that asks late is only partly in |
| Viewers who leave silently | Their rate times the hold time |
| The mix of renditions | `get_join_budget` and `choose_join_rendition`, join by join |

It uses the uplinks that the seed draws, not their distribution: the total of 50 nodes of 10 to 50 Mbps has a standard
deviation of 5.4%, more than the error that we allow.

## Wrong guesses

Where the edges limit the audience, a viewer costs them only its reserve, 7% of a stream. Every small term of the edge's
budget is then multiplied by 14 in viewers.

| Model | `unequal-uplinks` (1,323 measured) | Two edges of 10 Mbps, a 1 Mbps stream, 100 nodes (171 measured) |
|---|---|---|
| Each edge keeps a whole stream free | 1,292 | not run |
| While fog slots are idle, a join may use the edge's margin | not run | 186 |
| Control traffic by node, not 0.3% of the edge | 1,322 | 181 |

The two control rates, 280 bytes per second for a fog node and 105 for a player, are the model's only measured constants.
They were read from the edges' metrics in the small case, and give 0.27% for `final.toml`.

The small case stays 5 to 6% high (seeds 7 to 9 carry 171 to 174). With two edges of 13 or 16 Mbps the error ranges from
-3.3% to +3.9% over three seeds, and with one edge of 24 Mbps it is within 0.5%. Each edge estimates the variation of the
nodes from its own feeds, and stops treating joins as cheap 3 s after the last one; the model has neither effect. We did
not separate the two.

## The first model against the simulator

At `4ee4c54`, full scale, seed 1 unless stated. Admission was rewritten after the model, which then gained only the
revocable extra stripes in its cut reserve.

| Scenario | Plan | Carried | Error |
|---|---|---|---|
| `final` | 3,627 | 3,618 | +0.2% |
| `real-final` | 3,529 | 3,504 | +0.7% |
| `real-final`, scale 0.25, seed 2 | 831 | 801, with at most 820 admitted | +3.7% |
| `transients` | 1,812 | 1,812 | 0 |
| `unequal-uplinks`, seeds 1 and 2 | 1,552 and 1,552 | 1,552 and 1,503 | 0 and +3.3% |
| `unequal-uplinks`, scale 0.5, seed 3 | 725 | 724 | +0.1% |
| `edges-alone` | 374 | 376 | -0.5% |
| `final-ladder`, the two highest renditions | 3,067 and 933 | 2,947 and 1,053 | +4.1% on the highest |

The figures under "Wrong guesses" precede that rewrite.

## Small edges fill slowly

At `e2a8044` the planner's test failed for one edge of 24 Mbps: 273 planned and 265 carried, or +3.02%. The edge admitted
274, and none of them skipped, but the last nine came 6 to 8 s after the join window, and *carried* counts from 5 s after it.

We first changed the test to compare the viewers admitted. A review rejected that: the slow admission was a real
regression, and the test had found it. Each join reduced the reserve's credit for revocable stripes until the players
had reported again, even when it took idle slots and displaced nothing. With that corrected, the seed carries 273, and
seeds 1 to 5 carry 273 or 274 instead of 271 to 274.
`heavy-churn` rose from 263, 255 and 278 to 268, 263 and 282. `real-final.toml`, seeds 801 to 803, went from 3,493,
3,407 and 3,468 to 3,486, 3,412 and 3,459.

## The three misses

The edges' metrics gave a different cause for each miss of the table above.

**The ladder.** A viewer less at the highest rendition frees only 0.4 streams, so each missing stream counts 2.5 times.

| Missing term | Viewers at 4 Mbps, by arithmetic |
|---|---|
| A ladder is planned with one more chunk a second. That takes a 36 Mbps node from 174 slots to 173 | 50 |
| Every node also takes the feed of the second rendition | 30 |
| An edge starts a raise only with room for two streams | 20 |

**Unequal uplinks** was a fault of the system. An edge waives the repair reserve while the fog is under 80% full, and
judged that from its own players and its own feeds. Those are independent samples. With the fog at 70%, one edge with few
feeds saw over 80%, became 109% committed, and stopped the joins of all four. It now scales its sample by its shares of the
players and of the nodes.

| | Before | Scaled (chosen) | Scaled only upward |
|---|---|---|---|
| `unequal-uplinks`, seeds 901 to 904 | 1,495, 1,547, 1,521, 1,547 | 1,552, 1,552, 1,550, 1,552 | The same |
| Ten stress scenarios with nine new seeds: carried, and its standard error | | -0.12% ± 0.08%; `browser-homes` -0.40% ± 0.17% | -0.02% ± 0.08% in 79 of the 90 runs, of which one newly broke a promise |
| 64 random supplies, carried | 40,586 | 40,607 | not run |
| 150 transient schedules: failures, and viewers without a skip | 2; 99.44% | The same 2; 99.48% | not run |

**The real final at a quarter** has pools of 25 nodes. A player takes each stripe of a node once, so the few players that
reach symmetric nodes cannot fill them, and 10% of the slots stayed idle. Schedulers also widen the easy nodes until they
hold 20 stripes, which took 173 feeds instead of 152.

## Random supplies

Three cases are too few to tell a mechanism from a fit, so we drew supplies with a script that is not in the repository:
a 1 Mbps stream, 60 to 220 nodes of 3 to 8 Mbps on average, 1 to 6 sites, edges of 6% to 25% of the fog, and a 5% cut. Half
have NATs, a quarter a ladder, and two in five churn. We modelled on 120 of them.

| Change | Within 3% |
|---|---|
| The first model | 41 of the first 56 |
| The ladder's terms, widened nodes, each pool's own size and the pacer's loss on slow links | 42; within 5%, 50 instead of 47 |
| Idle symmetric nodes | 45 |
| The same, if renditions follow the true capacity instead of the edges' estimate (rejected) | 43 |
| Viewers of a crowded site fill the symmetric nodes of two pools (rejected) | 42 |
| Held sessions at two standard deviations, since *carried* is a minimum. In `real-final` that is 27, and 26 to 28 leases were not carried at the minimum | 45; 97 of 120 |
| Extra stripes stay, and replace repairs, until joins displace them. The highest rendition always has a feed | 100 of 120 |

We had assumed that extras vanish at 96% utilization. That is only where schedulers stop issuing them.

On 132 further supplies, which the model never saw:

| | First model | Now |
|---|---|---|
| Carried within 3% | 73 | 112: 92 of one batch of 100, and 20 of another of 32 |
| Within 5% | 101 | 125 |
| Range | -9.8% to +32.4% | -5.7% to +25.6%; the next is +6.8% |

Of the 20 misses, 18 have NATs. The model takes the mean pool's NAT types, and assumes that the easy nodes go to those who need
them. With a ladder on edges that feeds nearly fill, the mean bitrate is still up to 17% off. There, fewer than ten viewers at the
highest rendition appear to keep its feed on most nodes, and push half of the audience to the lowest.

| Scenario | Seeds | Plan | Carried | Error |
|---|---|---|---|---|
| `real-final` | 801 to 803 | 3,481, 3,424, 3,479 | 3,486, 3,412, 3,459 | -0.1% to +0.6% |
| The same at scale 0.25 | 2; new: 901 to 904 | 808; 775, 804, 811, 792 | 803; 789, 809, 826, 807 | -1.9% to +0.6% |
| `unequal-uplinks` | 2; new: 901 to 904 | 1,552 | 1,550 to 1,552 | 0 to +0.1% |
| `final-ladder`, at 4 Mbps | 801 | 2,968 | 2,933 | +1.2% |
| The same at scale 0.25 | 2; new: 901 to 904 | 732; 733, 733, 737, 728 | 728; 730, 731, 735, 727 | +0.1% to +0.5% |

## Replaying the joins

The ledger changed admission, and the supplies above had neither browsers nor viewers without fog nodes.
`tools/check_planner.py` now draws all of these, and also surges, wrong forecasts and lossy players. On seeds 1 to 120 at
`5f17f50`, the model above was within 5% for 99. Its errors were no longer high, but up to 64% low.

It assumed that all classes of viewers are admitted in proportion until the edges are full, and it derived the mix of
renditions from that one capacity. Edges do neither. We considered a closed formula for each rule, but an entitlement
depends on the state at the moment of its join. `AudienceModel` therefore replays the arrivals in 500 steps with fractional
viewers, and `EdgeModel` calculates the commitments of each state. A plan takes under a second.

| Cause | Seeds | Error before | Error after |
|---|---|---|---|
| Edges hold back expensive joins while the audience grows, to keep the reserve for a full fog | 16, 17, 22, 27 | -8 to -16% | Within 3% |
| No fog node takes the feed of a rendition that nobody watches | 10 | -64% | +5% |
| Viewers without fog nodes are admitted to lower renditions | 15, total bitrate | -17% | Within 5% |
| Late viewers who can reach symmetric nodes are cheap, so more of them are admitted, and they fill those nodes | 68, 76 | -7% and -5% | Within 3% |
| For 3 s, a join counts with a quarter of its rate, so a surge is admitted lower, and leaves room beyond the forecast | 4, 28, 53 | -10 to -11% | Within 3% |
| A pool widens its nodes only if it has a viewer who needs that | 56, 69 | -9% and -55% | -5% and -31% |
| After a pause of 3 s, a join needs a whole stream again | 7, 59 | +6% and +11% | +4% and +8% |

The last row is an approximation: the model takes the middle between the two limits. It costs `unequal-uplinks` 1.3%.
All other constants are those of the edge. Together, 111 of the 120 were within 5%.

**Wrong guesses.** We blamed the remaining high errors on the control traffic of players that wait at four edges, and the
figures fitted three seeds. But those players ask only every 3 s. We also expected the remainder to be the simulator's
own noise. With two other warm-up times, eight of ten seeds varied by at most 3%, and only seeds 29 and 40 by 10% and 5%.

### A fault of the system

On an edge of ten streams, admissions can pause for over 3 s while many players wait. The edge took that for the end of
the audience's growth, and admitted an edge-only viewer in place of 14 others. A burst of edge-only viewers also passed
the limit of a fifth together, because it counted only granted stripes. Expensive joins beyond that fifth now wait while
any cheap one does, and edge-only viewers count from their admission.

| Seed | 6 | 29 | 57 | 59 | 109 |
|---|---|---|---|---|---|
| Carried at `5f17f50` | 235 | 423 | 744 | 345 | 461 |
| Counting from admission, alone | 235 | 430 | 770 | 356 | 471 |
| Carried at `a89fd5a` | 235 | 438 | 737 | 356 | 445 |
| With both changes | 249 | 457 | 770 | 356 | 471 |

Thirteen other supplies gained 0 to 1%. Of 200 transient schedules, the same five failed before and after.

### Results

The model never saw seeds 1001 to 1100. They ran once, at `820b58e` with the two changes above.

| Of 100 supplies | Within 3% | Within 5% | Range |
|---|---|---|---|
| Viewers carried | 91 | 97 | -13.1% to +8.4% |
| The sum of their bitrates, before the cut | 86 | 94 | -13.1% to +8.7% |

The three misses have edges of 6, 11 and 23 streams. The mix can be wrong even where both totals are close. With twice
the forecast, seeds 1018 and 1071 had viewers on all four renditions 20 s after the last join, and the model has two.

| Scenario | Seeds | Plan | Simulator |
|---|---|---|---|
| `final` | 2011, 2012 | 3,627 | 3,626 to 3,627 |
| `real-final` | 2011 to 2015 | 3,503 to 3,549 | 3,503 to 3,540 |
| `real-final-browsers` | 2011 to 2015 | 3,472 to 3,517 | 3,472 to 3,517 |
| `match-day`, also with half and twice the forecast | Planned with 3001 to 3004, simulated with 2011 to 2015 | 4,000 | 3,984 to 3,997 |
| Its played share before the cut | 3001 to 3004 | 91.0, 90.4, 91.7, 91.1% | 90.5, 90.0, 90.7, 91.0% |

The simulated figures of the first four rows are from `5347196`, and only their ranges were compared.
