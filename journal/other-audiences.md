# Full systems unlike the final

## Problem

Admission was tuned on one supply and one audience. We wrote 13 oversubscribed scenarios that each differ from half
of `final.toml` (800 Mbps of edges, 200 nodes of 36 Mbps, a 5% cut) in one respect, and compared the simulator's
result with the bound and with `fogrelay plan`, which is given mean uplinks. Seed 1; * broke `timeliness`.

| Scenario | Bound | Plan | Carried before | After |
|---|---|---|---|---|
| Three cuts in turn | 1,900 | 1,814 | 1,811 | 1,812 |
| A site, schedulers and an edge fail during the surge; 8 sites | 1,900 | 1,814 | 1,804 | 1,805 |
| 20 Mbps, peak ratio 1.1 | 482 | 431 | 447 | 446 |
| 1 Mbps, peak ratio 1.2; 8 sites | 3,656 | 3,080 | 3,142 | 3,141 |
| 6 Mbps, peak ratio 1.5 | 1,572 | 1,065 | 1,082 | 1,081 |
| 1,500 nodes of 1 to 8 Mbps; 16 sites | 1,824 | 1,688 | 1,683 | 1,683 |
| `stress/heavy-churn` | 1,837 | | 668 | 1,509 |
| `stress/edge-only-surge` | 1,900 | | 1,199 | 1,770 |
| Only 20% of the fog reachable by 29% of the players | 1,895 | 1,767 | 1,420 | 1,565 |
| Edges are 4% of the supply | 2,308 | 1,594 | 1,103 | 1,320 |
| 3% loss, RTT up to 280 ms | 1,900 | 1,773 | 1,721* | 1,747 |
| `stress/late-losses` | 1,900 | 1,793 | 1,709* | 1,794 |
| `stress/overstated-uplinks`, seed 2 | 1,849 | | 1,602* | 1,613 |

[admission.md](admission.md) covers churn, and [beyond-the-reserve.md](beyond-the-reserve.md) the late losses.

## Players that find no fog nodes

In order of arrival, 110 edge-only and TCP players took the reserve for 700 others, and a third of the fog stayed
idle. A fixed share for them is wrong either way: it turns them away from an empty system, or starves a full one.
The edge now withholds from them the reserve for the idle fog slots that the present growth would fill in 60 s.
NAT types are treated alike once their searches come back short.

| Step, each on top of the last | Edge-only | NAT mix | Small edges |
|---|---|---|---|
| Before | 1,199 | 1,420 | 1,103 |
| Classes; no repair reserve for players with extras while 20% of the fog is idle | 1,593 | 1,540 | 1,288 |
| Also withhold the waived repair reserve; a player whose class has just found extras may use the edge's margin while it searches | 1,768 | 1,602 | 1,320 |

Only the waiver and the margin act in the last column. The cost is that the expensive players wait: in the first two
scenarios `wait_p99` is now infinite, because some who asked early are never admitted. In `real-homes.toml`, where
there is room, everyone is admitted as fast as before.

## Repairs rise as the fog fills

Extras hide losses until the last joins displace them. With 3% loss, repairs rose sevenfold within 4 s, the moving
average lagged, and the edges admitted 12 players too many, which broke `timeliness` in the cut. The estimate now
leads a rising rate by twice its distance from the average: 1,763 admitted instead of 1,774, and `timeliness` holds in
three seeds, and in seed 1 also without the release of fog stripes.

## Overstated uplinks oscillate together

Nodes that filled up together found their true upload together, cut their limits by 12%, and grew back in step. The
whole supply swung by 6% every 14 s, edges admitted at the crest, and a cut in the trough broke `timeliness`. Each
node now pauses for a random 0 to 20 s at 94% of the congested rate.

| Seeds 1 to 3 | Carried | Skip-free |
|---|---|---|
| Before | 1,787, 1,602*, 1,736 | 98%, 95%, 99% |
| Pause at 107% of the reduced limit | 1,787, 1,641, 1,724 | 100% |
| Pause at 94% of the congested rate (chosen) | 1,757, 1,613, 1,709 | 100% |

The first form carries 1.5% more here, but after a deep cut it pauses far below the true upload: in a model of 100
saturated links, the sum of the limits was at worst 55% of the upload, against 65% without a pause.

## Not solved

- **Peaks.** `peak_absorption=0.25` carries 1,232 instead of 1,081 at a peak ratio of 1.5, with a p99 of 609 ms
  instead of 399. It is safe only if no peak lasts over about 4 s, which a pre-match feed cannot show.
- **Small edges.** Idle fog slots could replace most of the reserve, but only while schedulers are up. Crediting
  extras against the cut needs each player's exposure to one site, since locality concentrates its losses.
- **Admission while lossy players skip.** 9 of the 600 random scenarios from seed 10000, and seed 377 of the first
  600, break `admitted_during_overload`. Those that we looked at have edges of 15 Mbps and players that skip from
  their own loss. Combining any edge's saturation with any edge's skip reports changed which seeds fail, but not
  how many (11). The next suspects are reports and admissions that arrive seconds late over the lossy links.
  One related case is fixed: with 20 players, one player's skips decayed from the edge's average before its next
  report (`stress/one-skipping-viewer.toml`). The edge now remembers them for 2.5 s, which helps none of the others.
  The others were solved later ([admission.md](admission.md#admission-during-an-overload)).
