# The run of 1.2 million viewers

## Questions for several machines

1. **Sizing.** Can a machine of 8 cores carry a full site at the full bitrate, and at which dilation? The machines reach each other through a tunnel that
   costs CPU time, and no run on one machine has it. Three machines with three full sites answer that, and so size the large run.
2. **The system.** Do lending, the schedulers' hot spots and the reserve hold when sites are both many and full? 1.2 million homes need 310 GB of memory,
   and one machine has 125. Thirty machines are the fewest that hold one site each.
3. **The repeat.** After the work on [the kickoff](raises-at-scale.md), the step down and the delay, do the wait to join and the played share hold on 30 full sites? Small
   experiments have neither a full site's single threads nor 30 neighbors, and the first run failed on both. The same memory needs about 60 machines of 8 cores, for at most 400 core-hours.
4. **The regional cut.** Does [its fix](regional-cut.md) hold where the regression showed? Only full sites overflow an edge's input, and three of them hid it. The run uses the repeat's scenario, seed and machines, so that the figures compare.

## Three full sites

`million.toml` cut to three sites and 56 s, without the dead site, at 7025f2c6: 120,000 viewers on three machines of 8 cores, one run.

| Found | Consequence |
|---|---|
| The run took 1,964 s, a dilation of 35. One machine's host withheld 22% of its CPU time, and the clock waits for the slowest | The estimate of 24 was too low. The large run gets two machines for each site, and leaves out the slowest |
| The tunnel silently dropped 21 of 382 million packets between hosts, at a mean of only 60 MB/s, and the report called the run valid | Gateways of a dilated run now use TCP, and real loss makes it invalid. The figures below are pessimistic |
| The scenario had squeezed the front-loaded kickoff into 24 s. That is 6,900 joins a second and site at its start, 4.7 times the brief's peak. Joins waited 10.8 s at p99, and 0.1% of the chunks were skipped | `million.toml` now has the brief's peak, 1,490 a second, for 18 s. In the simulator with one site of 4,000, the old rate gives a wait of 5.8 s and 99.8% without a skip, and the new one 0.8 s and 99.9% |
| After the cut of 20%, **99% of the viewers skipped**, for 9 s. The edges' cores were at 97%, and 1.6 million skips had waited for a handshake with a second edge | The [step down](step-down.md) was redesigned before the large run |

## 300 small sites

`million.toml` on 300 sites with a cut of 5% and no dead site, at `--scale 0.0525`: 63,000 viewers, and a capital of nine times the mean. One simulated run of 52 s, at
6dca6bc7, with the servers' CPU budget. It broke no promise, carried 99.5%, and 99.7% had no skip. Joins waited 1.2 s at p99. **The cut lowered 21% of the viewers to the lowest
rendition**, so the played share was 71%. A cut within the reserve now counts as a [request surge](request-surge.md).

## A first attempt that we stopped

With `--time-dilation 8` the clock held every host within 6 ms, as on three machines. On 59 machines the dilation was 28 for the first 10 s and 60 for the next, while the machines
were 80% idle. The clock waited for the worst of 3,422 TCP connections, and somewhere a retransmission was always under way. We had assumed that a K that is too small only costs the slowest
host's CPU time. It also shrinks the window, 6 ms × K, below the network's stalls. That attempt cost 170 core-hours, and we should have tried 20 machines for a minute first. `--max-lag-ms 25` with
K = 24 gives a window of 0.6 s. The lateness stayed at 5.6 ms at p99, within the limit of a valid run.

## The run

1.2 million viewers and 120,000 fog nodes on 30 unequal sites, with the servers' CPU budget: **a tenth of the full size**. It ran once, with seed 5404, on 59 virtual machines of 8 AMD EPYC cores of
several generations, for 330 core-hours. The build was 58cbfc5e with the lag of 25 ms as a constant; only 03acfc34 changed a role later. With I from 0 to 58:

```sh
OPTIONS="scenarios/million.toml --mode sockets --time-dilation 24 --max-lag-ms 25 --warm-up-s 6 --seed 5404
         --threads 8 --gateway --hosts IP0:7000,...,IP58:7000 --record-dir records"
fogrelay bench $OPTIONS --host-index I --start-time T
fogrelay bench $OPTIONS --merge --report million.json   # 1.4 GB of records; 47 s.
```

| Figure | Result | Target |
|---|---|---|
| Carried | 99.76% before the cut; **99.18%** at the minimum, when joins had paused for 9 s after the cut and leavers' replacements waited | 99.8% |
| Played share | **82%** at that minimum; about 77% before the cut, and still rising | 90% |
| Without a skip before the cut | **99.75%**. The 2% on slow lines have 86.8% at the end, and all others 99.94% | 99.8% |
| Without a skip after the cut of 20% and the dead site | 99.68% | 98% |
| Wait for admission, p99 | **4.6 s** | 1.5 s |
| Violations | **Three**, among 758 million chunks: one each of `fog_stripe_revoked`, `rendition_lowered` and `below_entitlement`. None is traced | None |

The answers to the question:

- **The reserve and the step down hold.** The cut, which made 99% skip on three sites before the redesign, added 0.07%. A quarter of the viewers were on the lowest rendition for 9 s.
- **Lending holds.** The capital borrowed 46% of its fog bytes, and its viewers skipped no more than others'. The sites' shares without a skip are 99.4 to 99.8%.
- **No scheduler is a hot spot, but all are short of CPU time in a surge.** The busiest got twice the mean of requests, against 31 times in 0.3.0's simulation of 300 sites. Together they
  dropped up to 0.4 million datagrams a second in the kickoff, and 1.1 million after the cut.

### Where the time goes

Times are the scenario's, in milliseconds, except in the last two rows. The limit of a chunk is the time at which its last byte reaches the origin, plus propagation and serialization along
its real path. A browser's handshake alone takes 100 ms and four round trips.

| Phase | Half | 90% | 99% | Last | Limit: half; 99% | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| A chunk leaves the origin | 81 | 201 | 252 | 253 | | Waiting for its bytes; lower renditions fill slowly | The chunk's time limit |
| It reaches the edges | 85 | 217 | 266 | 317 | | Edges' cores were 44% busy and their uplinks 50%, on average | The same |
| It reaches the fog nodes | 96 | 193 | 284 | 1,963 | | Propagation | Not divided by cause |
| A player can decode it | 259 | 478 | 1,088 | 2,416 | 118; 285 | Waiting for stripes. A repair completes 6% | Repairs, which players defer to batch them |
| The player releases it | 456 | 1,181 | 1,245 | 2,416 | 118; 285 | 38% wait in or behind a keyframe hold, and 16% for a repair | Of the slowest 1%: the hold 58%, repairs 25%, switches 13% |
| A join is answered | 433 | 830 | 1,370 | 3,661 | | Handshakes | Edges dropped input from 28 to 31 s |
| It is admitted | 444 | 2,405 | 4,639 | 11,455 | | The same | From 24 to 32 s the edges' uplinks were 73 to 100% busy, so joins waited |
| It plays | 667 | 2,932 | 5,375 | 12,991 | | The catch-up, or the next keyframe | The same |
| Fog nodes send half of its bytes | 1,997 | 6,463 | 10,751 | 37,887 | | Schedulers' cores were 60% busy on average, and up to 98% | Dropped requests, probably |
| The whole run, real s | | | | 2,263 | 554: all CPU time / 472 cores | The swarm's threads computed for 23%, sent and received for 1%, and waited for the clock for 75%. No disk is involved before the end | K = 24 takes 1,536 s. Gateways held the clock for 699 s more, 459 s of it on two hosts |
| A host's CPU time, real s | 4,310 | 5,234 | | 7,709 | 4,429: the mean | | Slower processors, and up to 1.2 times the homes |

All hosts end together, because they share one clock.

### What stood in the way

- **The delay is 3.9 times the limit at the median, and 4.4 times at p99.** A chunk is decodable at 2.2 times the limit. The rest is mostly the keyframe hold, which buys the result of the cut. `low_delay` trades it back.
- **The kickoff is limited by the schedulers, by our reading of the timeline.** Half of the joins get their fog nodes only after 2 s, and take their stream from the edges meanwhile. That filled the edges' uplinks
  at 24 s, just before a bitrate peak, and made joins wait. The skips before the cut are from those seconds too. The next trial is a second scheduler for each site, or cheaper browser handshakes there.
- **The played share needs more than this timeline.** Raises began 9 s after the last join and were adding 30,000 to 80,000 viewers a second at the cut.
- **The run is 4.1 times its limit.** It waits for TCP acknowledgements between virtual machines, and K has to suit the busiest second.

## The repeat

The same timeline ran once more with seed 9464, at `05c67c0c`, on 60 machines of 8 cores, for 373 core-hours with the trials. The options were those above, with `--start-dilation 12`. It was valid, with a lateness of 5.5 ms at p99.
The scenario differs: the six largest sites divide the same cores among [two or three edges and schedulers](kickoff-admission.md), and the dead site is a smaller one. The small experiments had not met all their targets.
The build lacks the later fixes, among them those for a standing backlog, for the scope of a refusal, and for starved players that released their fog nodes.

| Figure | First run | Repeat | Target |
|---|---|---|---|
| Wait for admission, p99 | 4.6 s | **1.2 s** | 1.5 s |
| Played share before the cut | About 77% | **About 90%**, from 7 s after the last join | 87% |
| Without a skip before the cut | 99.75% | **99.99%** | 99.8% |
| Delay before the cut: median; p99 | 0.46; 1.25 s over the whole run | 0.27 to 0.40; 0.64 to 0.74 s, in each of the last 9 s. In the bitrate peak, 0.75; 1.25 s | 0.3; 0.7 s |
| Without a skip at the end | 99.68% | **80.4%**, with a gap of 3.5 s at p99 | 98% |
| Carried at the minimum, and their share | 99.18%; 82% | **82.2%; 77%** | 99.8%; 90% |
| Lowered by the cut | A quarter, for 9 s | 46%; all but 1% are back 19 s after its start | |
| Violations | 3 | **2,871**, and 272 viewers evicted | None |

The share before the cut is an estimate: the mean bitrate of the carried viewers, applied to all admitted ones, against a bound of 1.19 million.

**The answer to the question is yes: the wait and the share hold on 30 full sites. The cut of 20% does not.** It takes adjacent sites, so sites 4 to 8 lost nearly all their nodes, and 83 to 96% of their viewers skipped. Site 9 had 7%, and
each of the other 24 had 2 to 3%. The long hold had protected exactly this fault time. Small experiments hid the cost, because on two or three sites a cut of 20% leaves every site some nodes: three simulated sites of 800
viewers had 1% skip with the same build and seed. We should have simulated ten sites with a cut of 20% before the run.

### Its violations

The report keeps five examples of each rule. We read those, and traced none to a line of code.

| Rule | Count | What the examples show |
|---|---|---|
| `window_p99_over_3_s` | 7 | The skips above: 3.5 million chunks, nearly all from 44 to 49 s |
| `direct_stripe_stopped` | 1,203 | An intact edge of a site that has lost its nodes stops a granted stripe, 1.8 s into the cut |
| `join_unanswered` | 879 | Joins from the cut's first second wait 7 s for an answer, also at intact sites. The edges dropped up to 93,000 datagrams a second |
| `no_second_edge_asked` | 758 | The request to the second edge waits for a handshake, with 0.2 to 0.7 s left. Small runs show single cases |
| `rendition_lowered` | 19 | One is a line of 2.1 Mbps that measured 1.0 while it switched. Four are at 45.2 s, three of them at intact sites; a refusal that outlived its edge did that in small runs, and is fixed since |
| `fog_stripe_stopped` | 5 | Intact nodes, from 47 to 51 s |

A trial in which 128,000 viewers joined within 4 s had 2,946 `fog_stripe_revoked`. It was invalid, at 17 ms of lateness, and 1,800 simulated viewers did not repeat it. That is a lead.

### Where its time goes

| Phase, ms | Half | 90% | 99% | Last | Limit: half; 99% | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|
| A chunk leaves the origin | 81 | 201 | 252 | 254 | | Waiting for its bytes | The chunk's time limit |
| It reaches the edges | 86 | 217 | 265 | 331 | | Edges' cores were 51% busy and their uplinks 54%, on average | The same |
| It reaches the fog nodes | 96 | 210 | 293 | 2,018 | | Propagation | Not divided by cause |
| A player can decode it | 303 | 662 | 1,491 | 2,793 | 105; 287 | Waiting for the first stripe 28%, the last 18%, a repair 28% | The cut |
| The player releases it | 365 | 854 | 1,537 | 2,793 | 105; 287 | The hold is the cause for 10%, against 38% before | Of the slowest 1%: repairs 55%, the last stripe 29% |
| A join is answered | 391 | 752 | 933 | 7,935 | | Handshakes | Edges dropped input in the cut |
| It is admitted | 392 | 757 | 1,186 | 19,199 | | The same | Joins stop for 19 s after the cut, behind lowered viewers |
| It plays | 553 | 1,197 | 1,973 | 19,199 | | The catch-up | The same |
| Fog nodes send half of its bytes | 1,130 | 2,016 | 3,685 | 28,543 | | Schedulers' cores were 47% busy on average | Not divided by cause; schedulers reached 99% after the cut |
| The whole run, real s | | | | 2,263 | 582: all CPU time / 480 cores | The swarm's threads computed for 26%, sent and received for 1%, and waited for 73% | Gateways held the clock for 901 s, 273 s of it on one host |
| A host's CPU time, real s | 4,616 | 5,878 | | 6,838 | 4,654: the mean | | Slower processors |

### What stands in the way now

- **A site that loses all its nodes.** Its players need the rest of the keyframe interval from somewhere, and only the edges have it. Either nodes of other sites send it without a scheduler's help, or each player keeps some stripes
  at a distant site, or the hold is long again. `million.toml` with a cut of 5% takes one or two whole sites too, so the brief's own case is **not shown** at this size.
  On 20 simulated sites of 120 viewers, where that cut takes one site, 0.3% skipped at `879f0853` and 0.5% with 0.4.0, without a violation (one run each, seed 9465).
- **The edges' input in that moment.** The violations follow from dropped requests and handshakes. Joins and second channels need a share of the input that repairs cannot take.
- **The delay is 3.5 times the limit at the median.** A repair completes 28% of the chunks, and a bitrate peak queues 0.5 s on full fog nodes.

## The third run

The repeat's scenario and seed ran at `7325e2eb`, which has [the fix for regional cuts](regional-cut.md), on 62 machines of 8 cores. It was valid, with a lateness of 5.2 ms at p99. The build lacks the later changes of the player.

| Figure | First run | Repeat | Third run |
|---|---|---|---|
| Wait for admission, p99 | 4.6 s | 1.2 s | 0.95 s |
| Without a skip before the cut; at the end | 99.75; 99.68% | 99.99; 80.4% | 99.99; **94.1%** |
| Carried at the minimum, of 1.2 million, and their share | 99.18%; 82% | 82.2%; 77% | 96.8%; 86% |
| Lowered by the cut | A quarter | 46% | About 16%; all but 0.5% are back after 13 s |
| Delay over the whole run: median; p99 | 0.46; 1.25 s | 0.37; 1.63 s | 0.56; 1.46 s |
| Violations | 3 | 2,871 | 43 |

**The fix removes two thirds of the skipping viewers, and all violations of `timeliness` and `skip`. It does not restore 0.4.0's 0.3%.** The 43 violations are of `admission`: 38 `rendition_lowered`, and five stopped or revoked stripes.
None is traced. About 1.17 million viewers are carried before the cut.

| Phase, ms | Half | 90% | 99% | Last | Limit: half; 99% | Why |
|---|---|---|---|---|---|---|
| A chunk reaches the fog nodes | 95 | 196 | 285 | 2,040 | | |
| A player can decode it | 303 | 724 | 1,408 | 2,579 | 106; 271 | |
| The player releases it | 558 | 1,204 | 1,454 | 2,579 | 106; 271 | The keyframe hold causes 37% of all delays, and repairs 57% of the slowest 1% |
| A join is admitted | 391 | 753 | 951 | 12,287 | | Joins wait in the cut |
| The whole run, real s | | | | 4,061 | 626 | The threads computed for 16%, and waited for 83% |

In the cut, edges dropped at most 3,800 datagrams a second instead of 93,000, but schedulers dropped up to 272,000. That is the next lead.

**The run cost 612 core-hours, twice the estimate.** Gateways held the clock for 2,699 s, four machines for three quarters of that. The trial of 45 s had not singled those out.
We had planned to stop if second 20 took over 11 minutes, and went on although it took over 13, because a stopped run leaves no report. The harness should print which host holds the clock while it runs.

## Beyond

**12 million were not run.** A viewer-second took 4.5 ms, so they need 730 core-hours of CPU time, and about 3,000 at this run's efficiency. We had 1,000. The same timeline, with a bitrate peak in the kickoff, shows this trend:

| Sites × viewers, and build | Without a skip before any cut | Wait p99 | Borrowed |
|---|---|---|---|
| 1 × 4,000, simulated, c99f12de | 99.9% | 0.8 s | 0 |
| 30 × 500, simulated, c99f12de | 99.9% | 2.5 s | 24% |
| 300 × 210, simulated, 6dca6bc7 | 99.8% | 1.2 s | 34% |
| 30 × 40,000, sockets, 58cbfc5e | 99.75% | 4.6 s | 25% |

The builds differ, so this is weak evidence. The wait is longest on large sites, and the target's sites are no larger than these. Their kickoff has this rate for 9 s, not 18.

On paper, 65 million viewers on 1,000 sites need:

| Part | Need | Against today |
|---|---|---|
| Supply | 26 Tbps of edges and 6.5 million fog nodes | 5.4 times the target's |
| An edge | 65,000 viewers, 26 Gbps, and 650,000 repair requests a second in a peak | 12 cores answer 716,000 to 780,000 |
| A site's schedulers | 2,400 joins a second at the kickoff's peak | One was at its limit with 1,490, so two or three |
| The site list | 2,000 to 3,000 entries, since each further scheduler is one | It holds about 1,400, and 1,000 were simulated. This needs a new format |
| The active origin | 8.1 Gbps for one ladder to 1,000 edges, or twice that with two edges to a site | Measured for 300 edges. It needs a 25 Gbps link, or relays |
