# Match day: the results against 0.4.0

Of the nine targets, three are met: the skips in large cuts, the wait, and the run on sockets. Camera to screen is at its target. The other five are missed, although each is better than in 0.4.0.
**The cut of 5% still lowers 19 and 41% of the viewers on two of three seeds of `match-day-real-servers.toml`,** and some runs [break promises](#violations).

## Method

0.4.0 is commit `4c3850cc`. The two builds took turns on an idle virtual machine with 32 AMD EPYC vCPUs. No change was tuned on these seeds, and no run is left out.

```sh
tools/measure_match_day.py --seeds 901 902 903 --jobs 32 --binary PROGRAM [--each-run]       # At 879f0853.
fogrelay bench scenarios/match-day.toml --mode sockets --scale 0.5 --seed 9101 --report r.json  # At 999c9332; also 9102 and 9103.
```

[The manual](../docs/bench.md#match-day-experiments) defines the experiments and the figures. The simulator is deterministic, so each ran once. The runs on sockets precede the last
changes to the player and the edge. Each build is judged by its own checker, and that of 0.4.0 [excuses any step down during a hold](bugs/keyframe-hold-excuses-any-step-down.md).

## The targets

A range is over the seeds, and a list has them in order.

| Figure | Experiment | 0.4.0 | Now | Target | Result |
|---|---|---|---|---|---|
| Lowered by the 5% cut, % | `cut`, `cut-offset` | 29 to 48 | 0 to 0.1 | 2 | Met |
| | `ten-sites-cut` | 41, 34, 27 | 1.0, **3.6**, 0.1 | | **Missed** once |
| | `real-servers` | 66, 44, 72 | **41**, 0, **19** | | **Missed** twice |
| Lowest played share after it, % | `cut`, `cut-offset` | 52 to 67 | 86 to 91 | 85 | Met |
| | `ten-sites-cut` | 55, 64, 68 | 89, 87, 90 | | Met |
| | `real-servers` | 40, 56, 36 | **58**, 90, **79** | | **Missed** twice |
| All restored after a stall of 1 s, s | `fog-stall` | 25, 27, over 29 | **13, 19, 15** | 8 | **Missed** |
| | `edge-stall` | 21, 29, 25 | **15, over 29, 23** | | **Missed** |
| Skipping, mean of five times, % | `phases-20` | 10.0, 0.5, 8.9; mean 6.5 | 1.0, 2.6, 2.5; mean 2.0 | At most 7; aim 2 | Met; higher than 0.4.0 on seed 902 |
| | `phases-35` | 18.0, 30.7, 20.4; mean 23.0 | 8.6, **18.6**, 6.6; mean 11.2 | At most 12; aim 2 | Met in the mean; the aim is **missed** |
| Delay: median; p99, s | `kickoff`, `ten-sites` | 0.54 to 0.61; 1.24 to 1.25 | **0.30 to 0.33; 0.82 to 0.90** | 0.3; 0.7 | **Missed** |
| | The four with a cut of 5% above | 0.54 to 0.62; 1.24 to 1.80 | **0.33 to 0.35; 0.85 to 1.25** | | **Missed** |
| Camera to screen, s | [Measured earlier](short-repair-delay.md#camera-to-screen), and not beside 0.4.0 | 1.85 | 0.98 to 1.02 | 1 | At the target |
| Share 10 s after the last join, % | `ten-sites`, `ten-sites-cut` | 79 to 84 | **85 to 87** | 87 | **Missed** in at least three runs of six |
| Wait to join at p99, s | The same | 1.1 to 1.8 | 1.0 to 1.1 | 1.5 | Met, as in [the large run](million-viewers.md#the-repeat) |
| `match-day` on sockets | [Below](#on-sockets) | Invalid three times | Valid three times; 99.8 to 99.9% carried | Valid; 99.8% | Met |

## What the ranges hide

- **The result of a 5% cut follows the supply that is left.** The seeds of `real-servers` leave a bound of 904, 967 and 928 viewers, and those of `ten-sites-cut` 1,915, 1,869 and 1,951.
  All three seeds of `cut` leave 959 to 967, so they are mild cases. [An earlier seed](step-down-on-refusal.md#results-on-new-seeds) left 902, and lowered 39.5%. These runs were not traced.
- **On 500 viewers, a cut of 5% can lower more than in 0.4.0.** Four of the 15 runs of `phases-5` lower over 2%: 3.8, 11, 21 and 70%. In 0.4.0, 13 do, and the worst 60%.
  The lowest share is 38 to 90%, against 30 to 71%, and the worst run has 4.8% skipping, against 39%.
- **In large cuts, the worst run is better and the typical run is worse.** At 35%, the worst has 29% skipping instead of 91%, but the median 4.0% instead of 1.2%.
  At 20%, the worst has 10% instead of 48%, but four runs exceed 2% instead of two.
- **The time of the restoration is that of the last few viewers.** 9 s after a stall of the fog nodes, 10 to 34 of about 500 are lowered, against 469 to 482. After one of the edges, 7 to 9 are, against 156 to 368.
  In the run that does not finish, three to five remain, against two before the stall.

| Stall of 1 s | Lowered, %: 0.4.0 | Now | Skipping, %: 0.4.0 | Now |
|---|---|---|---|---|
| All fog nodes | 93 to 96 | 72 to 75 | 99 | 98 |
| All edges | 50, 80, 44 | 1.6, 18, 1.4 | 91, 79, 86 | 2.2, 49, 3.2 |

## On sockets

Default threads, and every player checks its own signatures. No run of either build broke a promise.

| Seeds 9101, 9102, 9103 | 0.4.0 | Now |
|---|---|---|
| Harness lateness p99, ms; limit 10 | **17, 19, 158** | 4.3, 4.4, 4.6 |
| Carried of 2,000 | 1,996, 1,997, 1,993 | 1,996, 1,998, 1,998 |
| Without a skip, % | 99.9, 99.95, 99.55 | 99.9, 100, 100 |
| Delay: median; p99, ms | 641 to 679; 1,237 to 1,241 | 303 to 323; 797 to 823 |
| Played share, % | 91.1, 91.4, 91.0 | 91.6, 91.6, 91.0 |
| CPU time of the edges, s | 52 to 55 | **57 to 62** |
| Of the fog nodes; of the players | 136 to 155; 971 to 1,073 | **178 to 198**; 996 to 1,104 |

The runs are valid because [the harness has more threads](sockets-cpu.md), which is no gain of the product. They take 12% more CPU time in all. Two of three [earlier seeds](sockets-cpu.md#result) missed 99.8%.

## Violations

`kickoff`, `cut`, `cut-offset`, `ten-sites` and `ten-sites-cut` have none with either build. None of the following is traced. The `phases` experiments have the run seeds 4501 to 4515.

| Experiment | Rule | 0.4.0 | Now | Seeds and first example, now |
|---|---|---|---|---|
| `real-servers` | `no_second_edge_asked` | 0 | **1** | 901: at 102.6 s, a request to a second edge had 237 ms left, and waited for a handshake |
| `phases-5` | `rendition_lowered` | 0 | **3** | 4504: at 28.7 s, to the lowest rendition without a shortage |
| | `window_p99_over_3_s` | 5 | 0 | |
| `phases-20` | `window_p99_over_3_s` | 9 | 0 | |
| `phases-35` | `window_p99_over_3_s` | 24 | **23** | 4503, 4506, 4507, 4508 and 4512: 1.5 to 3.1% of a window's chunks were skipped |
| | `run_p99_over_3_s` | 3 | 0 | |
| | `rendition_lowered` | 0 | **1** | 4510: at 29.1 s, as above |
| `fog-stall` | `window_p99_over_3_s` | 18 | **19** | All: 2.7 to 2.8% of a window's chunks were skipped |
| | `below_entitlement` | 401 | **5** | 903: lowered for 9.5 s |
| | `rendition_not_restored`; `no_second_edge_asked`; `run_p99_over_3_s` | 53; 18; 3 | 0 | |
| `edge-stall` | `window_p99_over_3_s` | 22 | **6** | 902: 1.6% of a window's chunks were skipped |
| | `below_entitlement` | 105 | **6** | 903: lowered for 10 s |
| | `join_unanswered` | 0 | **2** | 901 and 902: no answer for 7.2 and 7.0 s |
| | `no_second_edge_asked` | 12 | 0 | |
