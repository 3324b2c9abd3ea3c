# Restoring many viewers at one keyframe

## Problem

A stall of one second lowered 95% of the viewers, and the last returned 27 s later. In a trace of the planner, each restoration reserved the whole new stream on the edge, so 14 of an edge's
110 lowered players were offered a keyframe while its uplink was a third full. The lowered players also revoked every raise in the cluster, and stopped joins for 17 s after a cut of 20%.

An [earlier cheap restoration](step-down.md#what-failed) had overshot, because an edge counted a failed node's slots for 7 s. Its remedy was two guesses: no discount for 10 s after the lowering, and none
while the supply was below 85% of its peak. The discount only widened a test, and the switch still reserved its whole stream.

## Decision

A restored player keeps its fog nodes, so the edge reserves only what those will not send. Three facts replace the guesses:

| Fact | Source |
|---|---|
| The live supply | A node sends three updates a second. After 1.5 s without one, its edge omits its slots, unless the edge itself has just stalled. New slots count for a switch after 2 s |
| The sources that the player would keep | `PlayerUpdate::secondary_stripe_count`. Secondary stripes make a lowered player look complete, and end with the switch |
| The share of those that lack a slot | The eighth power of the fog utilization after all pending switches, and at least 5%, of the increase |

The curve is a fit by eye to three traced waves: about 3% at a utilization of 0.6, 20% at 0.8 while nodes were returning, and the former constants of 15 and 30% at 0.9. Raises use the same function, so their two
constants are gone. At a utilization of 1, or beyond the estimated capacity, a switch reserves its whole increase or stream, as before.

Restorations start when the edge no longer lacks capacity and the loss has stopped growing, and not at the end of the surge, which was up to 5 s later. If the capacity is between two renditions, the players
alternate between them, as joins do. Lowered players revoke raises only if the supply cannot carry both, or if their edge has started no restoration for 3 s.

## Results

All are single runs of the simulator with its CPU model. The step down changed on the same day, so rows with different commits also differ in how many were lowered.

| Case | Before | After |
|---|---|---|
| Fog nodes stall for 0.8 s (502 viewers, seed 771013) | 477 lowered, the last back after 27 s | 208 lowered; 29 remain after 7 s and 10 after 9 s. Those are the narrow lines, which need 13 s. No `below_entitlement`. With seed 6: 182 lowered, 9 after 7 s, none after 11 s |
| Edges stall for 1 s | 472 lowered, 27 s | 255 lowered; 12 remain after 11 s, and seven break `below_entitlement`. With seed 5, 15 are lowered and one does |
| 35% of the nodes return (600 viewers, seeds 1 and 2): the bitrate 10 s after the last one, against that before the cut | 88% (seed 1) | 98 and 95% |
| Cut of 20% (600 viewers, seed 1): joins pause for | 17 s | 10 s |

Each change by itself, as far as it was separated:

| Change | Gain |
|---|---|
| The reservation, the live supply and the earlier start, together | Fog stall: all back after 9 s instead of 27. The first wave had 51 of 66 players of an edge, instead of 14 of 110 |
| Counting sources before the limit of 25 stripes | 28 stripes with 8 secondary ones had counted as 17 sources. The first wave then had 107 of 108 |
| New slots count after 2 s | When 35% of the nodes returned, an edge had restored 38 players onto their old, full nodes, and queued 0.7 s. Skips in the next 8 s fell from 27 to 11 |
| Idle fog slots cover a restoration, whatever the estimated capacity | After the edges' stall, one edge's repairs had lowered its estimate below the load, so it reserved whole streams. All but seven were back after 11 s instead of 15 s |
| A narrow line reserves its whole stream, and waits for the surge to end | Such a player leaves its nodes in a switch. Skips from 5 s after the fog stall on fell from 89 to 35, and the last `below_entitlement` ended |
| The first raises may borrow from the reserve | The lent part grows with the raises, so an edge that had revoked all of them could not start again. After the nodes' return, 95% instead of 82% (seed 2) |
| Alternating renditions | Cut of 20%: 75% of the bound was played after 8 s instead of 10, with 1,279 switches instead of 1,531 |

## Joins

A join must not overtake a lowered player that then waits for 6 s more. An offered restoration used to count as done. On three sites, joins resumed at 53 s, an edge died at 54 s before its players had switched, and five
of them broke `join_overtook_lowered_player`. Offered restorations now stop joins too once the episode has lasted 3 s. In the cut of 20% that did not lengthen the pause.

## What failed

Players without sources first waited for the end of the surge without a limit. After the edges' stall the surge lasted 31 s, so 19 stayed lowered, counted as blocked, and revoked every raise. They now wait at most 6 s, and do not count.

## What still stands in the way

- **Joins still pause for 10 s after a cut of 20%** (17 s before), so leavers' replacements wait. The shortage takes 3 s, and the restoration 6 s, because its last tenth fills the fog nodes and needs whole streams.
  The promise allows no join from 2 s after a lowering until 6 s before that player's next switch, and an edge cannot know that time in advance.
- **After a stall, the time is the shortage plus one keyframe interval.** The edges are saturated for 4 to 6 s by the stall's repairs, and offer all restorations within 0.5 s after that.
- After a stall of the edges, their role threads stay 90% busy for 25 s, with few requests. That load is not traced. Three of five traced late players got no offer for over 14 s,
  and one of them had blamed its own line of 134 Mbps.
- A player of 0.4.0 reports no secondary stripes. If schedulers are down too, its restoration reserves too little.
- At a full site, one keyframe can now carry tens of thousands of offers. The CPU model charges them in proportion on small sites, but no full site was run.
