# Stepping down only on a refusal, with a short hold

## Problem

In 0.4.0 a cut of 5% lowered 23 to 86% of the viewers, although the reserve carries it. Every such cut was a [request surge](request-surge.md), in which a player
stepped down at its first lost stripe. Its evidence of a shortage was a keyframe released after 1 s, which [its own hold](step-down.md) of 1.2 s caused. That hold also doubled the delay.

Figures are from the simulator with the servers' CPU time, one run each. Other changes landed between the rows, so only figures in one row compare.

| Scenario | Description |
|---|---|
| A, B-cut | `cut` and `ten-sites-cut` of `tools/measure_match_day.py`, for 54 s |
| C | `phases-20` and `phases-35`: the share that skips at five times of the cut |
| Tight | 500 viewers, a cut of 6%, and 92% of the edges' cores |
| Small, throttled, CPU budget | The scenarios of `test_large_failures.py` |
| Outage, slow nodes | `transient-full-ladder-outage` and `transient-fog-cpu-limit`, with 95 viewers and no forecast, so that they play the higher rendition |

## Design

- **The edge has two states.** A surge only paces the requests. `lacks_capacity` means that the loss exceeds 130% of the bandwidth, or 1.3 stripes for each player while input queues.
  Both include half a second of the trend, which is the smaller loss of two windows of 0.4 s. Only then does the edge send offers, and each carries the refusal in `retry_after`. No field is new.
- **Below that, the ledger refuses single players,** which lowers only the excess. They wait until their keyframe is 1.25 s old, for another edge or a replacement.
- **`must_step_down`** is a function of the stripes that the player lacks, the refusals, and the delay of its last ready chunk. A hold adds nothing to that delay.
- **`KeyframeGuard`** holds for 0.5 s, and for 1.6 s while stripes are missing. Substitute stripes from the surviving nodes replace the rest of the earlier protection.

## What each step gained

| Step | Result |
|---|---|
| Offers with a refusal, also at a backlog of 0.5 s | A: 0, 4, 7.5 and 7.7% lowered at four times of the cut; lowest share 84 to 89%. 0.4.0 lowered 49 to 86% |
| No refusal for a backlog alone | A: 0, 0.2 and 0.8% lowered; B-cut 0.5%; `match-day-real-servers` 0.1%, with a share of 90%. But one run of A collapsed: 78% skipped |
| The hold of 0.5 s, before substitutes existed | CPU budget: 45 and 29% skip, against 0. With substitutes 0 and 0 |
| Waiting for named replacements, and a decision at 1.25 s instead of 1 s | Small: no gain, about 55 switches |
| The edge's queue counts only if it delivers after the deadline, and a backlog alone starts no surge | Small: 55 to 22 switches; 3% skip instead of 6 |
| Pacing in a surge: no link polls, repairs every 0.4 s, later repetitions, and a surge at an input delay of 150 ms | Tight: 0.2, 1.8, 5.0% skip to 0, 1.4, 0.6%. A peak without a fault: 33 to 0.1%. The parts were not measured apart |
| The largest node's losses are no trend; no refusal for an input delay alone; no report that only confirms a grant | Tight: 42 and 13% lowered to 17 and 20%. The run of A that had collapsed: 0.1% skip |
| No longer hold after an alert | A cut of 5%: p99 delay 1.44 to 0.91 s. C at five times: 6.8, 10.4, 22.8, 2.8, 1.4% to 7.0, 2.8, 27.7, 9.6, 0.8% |
| No fast step down after all sources were silent, and none for a delay while the later chunks arrive | A stall of 1 s at all fog nodes lowers 16% instead of 95, and one at all edges 26% |
| No shortage among players on the lowest rendition | `transient-full-ladder-outage`: 4,000 skips to 360, as in 0.4.0 |
| After a gap in all arrivals, the switch waits 0.25 s for the sources | Slow nodes: 250 skips to 90; 0.4.0 has 310 |
| An edge with spare CPU time refuses only after 0.8 s of losses | Outage: 84% skip to 14%, and 96% lowered to 12%. 0.4.0: 20 and 63%. Throttled: 0 to 1.2% skip |
| A standing backlog in a surge revokes raises, enough to drain it within the deadline | `cut-offset`, seed 801, where every stripe is granted and the backlog stays at 1 s: 5.4 to 0.8% skip, 4.5 to 0.6% lowered, lowest share 84 to 82% |

## Results on new seeds

The rows that say "final" include every step above. The others are of earlier commits.

| Case | Result | Target |
|---|---|---|
| A, seeds 11 and 21 | 0.2 and 0% lowered; lowest share 90 and 91% | 2%; 85% |
| A, seeds 22 to 24, final | **39.5**, 1.4 and 0.3% lowered; **59**, 87 and 91%; no skip. Seed 22 leaves a bound of 902 viewers, against 938 with seed 21, and has 3 `rendition_lowered`, which are not traced | The same |
| B-cut, seeds 1 and 11 | 0.2 and 0.5% lowered; share 90% | The same |
| `match-day-real-servers`, scale 0.25, seed 11 | 0.1% lowered; share 90% | The same |
| C, 20%, seeds 21 to 25 | 5.4, 2.0, 0.8, 0, 2.4% skip: mean 2.1 | 7% |
| C, 35%, seeds 21 to 25 | 16.6, 30.3, 0.8, 5.4, 15.8%: mean **13.8** | 12% |
| A stall of 1 s at all fog nodes, seed 21, final | **75%** lowered. The 16% above had another seed, and preceded the rule on gaps after a keyframe | Few |

## What failed, and wrong guesses

- **Bandwidth is the limit.** CPU time binds first: at a load of 55%, a cut of 5% already queues input for 0.3 s. In a collapse, a viewer sends 8 requests a second. About half are repairs,
  and a quarter are the link estimator's polls, which no pacing had covered.
- **Other remedies for a standing backlog.** Half the revocations: 5.3% skip, and a share of 87%. A refusal at a backlog of 0.9 s: 1.7% skip, but 9.6% lowered.
- **A limit of direct stripes for each player,** so that those who lost most go first. Not built. Grants cannot be revoked, so the edge is full by the time that it knows the total.
- **Lowering players whose stripes are granted** in a shortage: 45 to 43% skip on the CPU budget. It has no evidence either.
- **An alert.** We first sent offers without a refusal, which extended the hold to 1.44 s. It saved skips until substitutes existed, and then only delayed every viewer.
- **A hold of 0.3 s.** The median delay fell by 10 ms. C: a mean of 3.5 and 11.4%, against 2.6 and 11.2%, and 21% instead of 7 at a keyframe. Not taken, because repairs set the p99 anyway.
- **A surge without a lack of CPU time** is needed for throttled nodes: 17 and 22% skip without it. In a stall it does harm, mostly through substitutes for the current track: 88% skip in the outage, and 32% without them.
  Requiring an excess for 0.35, 0.7 or 1.1 s gave 40, 12 and 12% in the outage, and 0.3, 0.8 and 17% with throttled nodes. The time since the first loss separates the two better.
  With no such surge at all, slow nodes make 3% skip instead of 55.
- **Not stepping down after any stall.** If the keyframe lies in the gap, nobody has the upload to fill it: 1,030 skips in the outage, against 230. A gap after an offered keyframe therefore counts as missing stripes.

## What stands in the way

- A cut of 35% in 2 s looks like one of 5% for its first 0.4 s, and the refusal needs 0.3 s more. A large loss just after the hold leaves 1.5 s of the old rendition to finish.
- A refusal applies to every player that lacks a stripe, and lasts until the queues have drained. A loss of about 10% therefore lowers more than its excess.
- A stall of 1 s on a full system still costs nearly every viewer that second, as in 0.4.0. The edges' input then queues for seconds.
- Policed nodes [are no lost sources](bugs/policed-nodes-cause-no-step-down.md): 4 to 25% skip.
- The revocation for a standing backlog, the polls in a surge, the rule on gaps, and the end of a refusal with its edge or track have no test of their own.
