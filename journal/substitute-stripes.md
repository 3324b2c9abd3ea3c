# Substitute stripes in place of the long keyframe hold

## Problem

[The hold of 1.2 s](step-down.md) doubled the delay, and [is now 0.5 s](step-down-on-refusal.md). A player that has released a keyframe must finish
its interval. If a third of the fog nodes then fail, it lacks a third of the stripes for up to 1.6 s, and its edge has neither the bandwidth nor the
CPU time. With a hold of 0.7 s, 43 and 61% of the viewers skipped at two fault times.

Figures are from the simulator with its CPU model: `million.toml` with 500 viewers at two sites, keyframes every 2 s, and a power cut that spreads over
2 s from 0, 0.4, 0.8, 1.2 or 1.6 s after a keyframe. Each is one run. Other changes landed between the rows, so only figures in one row compare.

## Design

The surviving nodes have the upload: a step down frees up to 88% of it. By calculation, a cut of 35% that starts 0.4 s after a keyframe leaves a deficit of
0.22 s of the stream, which they send in 0.4 s. They only lack further stripes.

- **The player takes the next keyframe's offer at once,** although earlier chunks are incomplete, if most of its nodes send substitutes.
- **It requests each missing stripe from one node** (`plan_substitutes`): first a primary stripe that the switch has cut off, then the lowest position of
  `get_secondary_index`. All subscribers of a node thus ask for the same stripes, and need no scheduler. After a timeout it asks another node.
- **In a request surge it does the same for the current track,** for chunks with less than 0.8 s of slack. That bridges the time until the keyframe.
- **The node fetches each stripe once** (`SubstituteQueue`), and sends the oldest chunk first. Substitutes of chunks over 1 s old precede its live
  stripes, until those are 0.7 s late.
- **Limits.** Substitutes draw on the subscriber's budget for retransmissions: a burst, and then a quarter of a slot. The edge has a token bucket for
  each feed, and sends only positions of the node's own stripes. Receipts count substitutes.
- **Earlier releases.** A node says in its status that it sends substitutes. A player expects none from other nodes, and then waits at the keyframe as before.

## What each change gained

| Change | Viewers that skip in a cut of 35%, % |
|---|---|
| Substitutes for players that step down, and the immediate switch | 43 and 61 to 13 and 21 |
| For all players in a surge, six positions instead of three, and [a fix of the backfill](bugs/backfill-omits-fresh-keyframe.md); not measured apart | 13 and 21 to 2.6 and 9 |
| [Each backfill stripe once](bugs/backfill-sent-ten-times.md), less prefetching at high positions, and a larger budget after a step down; not measured apart | 7.6 and 34 to 3.2 and 31. Further feed stripes fell from 23,000 to 10,000 |
| Substitutes for the current track, by themselves | 71 without, 44 from a slack of 0.5 s, 31 from 0.8 s, 25 from 1.2 s |
| Two spare stripes below a slack of 0.6 s | 37 to 31 |
| Prefetching on every request | 28 to 29, so no gain in that run. Kept, because a busy edge answers a fetch only after 0.3 to 0.6 s |
| Fetches at most every 150 ms instead of 30 ms | 29 to 23, and 32 to 37. We chose 100 ms, for the edge's CPU time |
| [No release of nodes before a step down](bugs/starved-player-releases-nodes-before-step-down.md); 840 viewers, a cut of 20%, no CPU limit | 14 and 17 to 0.1 and 0.1 |
| No substitutes for viewers that were admitted to the lowest rendition | `transient-fog-cpu-limit`, 8 seeds: 1,862 to 1,598 skipped chunks |

## Results

| Cut | Seeds | Viewers that skip at the five times, % | Mean | 0.4.0 | Mean |
|---|---|---|---|---|---|
| 20% | 31 to 35 | 0, 1.6, 2.8, 3.0, 0.6 | **1.6** | 0.2, 0.2, 71, 0.2, 1.4 | 14.6 |
| 35% | 31 to 35 | 1.6, 1.6, 39, 6.4, 1.4 | **10.1** | 0.2, 1.8, 77, 0.2, 0.6 | 15.9 |
| 35% | 21 to 25 | 18, 24, 0.6, 5.6, 25 | **14.7** | 0.8, 2.2, 43, not run, 0 | |
| 35% | 1 to 5, on which the first version was tuned | 2.6, 1.2, 1.4, 30, 1.6 | 7.3 | 1, 1, 54, 0, 2 | 12 |
| 35%, scattered | 31 to 35 | 19, 4.0, 6.0, 26, 1.6 | 11.3 | Not run | |

These runs precede the fix of the release. With it and some later changes, the four worst of seeds 21 to 35 had 11, 30, 33 and 39%.

0.4.0 fails badly at one time of five. Now no time is special, and the result depends on how much capacity a site loses. Two runs of the first row broke
`no_second_edge_asked` once, and one scattered run `rendition_lowered` twice. Neither is traced.

A loss of 35% at one instant, 1.5 s after a keyframe, made 92% skip, and now nobody. With `low_delay`, throttled nodes no longer cause skips.

## What failed, and wrong guesses

- **"The edge can cover the chunks before the switch."** The first trace showed that most skipped chunks lacked one to three stripes, which a saturated
  edge never sent, at players that had not decided to step down. Hence the substitutes for the current track.
- **Starting at a slack of 1.1 s** gained on some seeds and lost on others, and made stalls of the nodes worse.
- **"Substitutes make live sources look silent."** Keeping suspect sources that still answer, and displacing live stripes by at most 0.2 s, gained nothing.
- **Tuning the runs that still fail.** Longer timeouts, three positions, no spares, an earlier expiry, 22 stripes of the lowest rendition instead of 28, and
  absolute priority for substitutes all gave 23 to 31%, against 25 and 27%.
- **Unbounded priority** broke `fog_stripe_stopped` in one run.

## What stands in the way

- **A site that loses most of its nodes.** A power cut takes adjacent domains, so 35% of two sites can be 70% of one. The players that skip keep 1 to 7
  stripes of 20. Their nodes cannot send both the lowest rendition and the deficit, and only a long hold saves them. Nodes that a player gets after the switch
  send no substitutes; they would come too late for the oldest chunks. `test_viewers_do_not_skip_if_their_site_loses_most_nodes_after_a_keyframe` shows it.
- **Fetches wait in the edge's input queue** behind the players' requests. Reading fog nodes' updates first was not built, nor were cheaper repairs.
- **Requests cannot be cancelled.** In one overloaded run, nodes sent nearly twice the estimated deficit.
- **A narrow line** leaves its nodes at a switch, so it gets no substitutes for the previous track. That is about 1% of the viewers.
