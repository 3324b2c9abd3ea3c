# Results

A report of past runs. [docs/results.md](../../docs/results.md) has the latest figures.

How many viewers the scenarios in `scenarios/` carry within the [promises](../../docs/promises.md), at full size and
with default settings. One player of `final.toml` stands for 3,000 viewers.

```sh
tools/run_scenarios.py --seeds 301 302 303 [--mode sockets] [CASE...]
```

*Bound* is what the supply could carry with no headers and no loss. *Edge share* is the edges' wire bytes over
the bytes played. `beyond-reserve` cuts three times the reserve, and may break `timeliness`.

## Sockets

Real time on 32 vCPUs (AMD EPYC), at commit 6fa89b5.

| Case | Seed | Carried | Bound | On time | Skip-free | p99 / worst window, ms | Answer / wait / first play p99, ms | Edge share | Cross-site | Broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all-droppers | 301 | 3,500 | 3,980 | 100.0000% | 100.00% | 293 / 302 | 135 / 135 / 591 | 4.1% | 22% | none |
| beyond-reserve | 301 | 3,216 | 3,443 | 97.8649% | 88.56% | ∞ / ∞ | 137 / 137 / 594 | 6.8% | 25% | timeliness |
| final | 301 | 3,628 | 3,801 | 100.0000% | 100.00% | 280 / 293 | 136 / 135 / 592 | 4.8% | 23% | none |
| final | 302 | 3,628 | 3,801 | 100.0000% | 100.00% | 288 / 306 | 133 / 132 / 586 | 4.8% | 24% | none |
| final | 303 | 3,627 | 3,801 | 100.0000% | 100.00% | 289 / 312 | 146 / 145 / 592 | 4.9% | 22% | none |
| final-provisioned | 301 | 4,000 | 4,371 | 100.0000% | 100.00% | 276 / 296 | 136 / 136 / 607 | 2.0% | 21% | none |
| fog-rich | 301 | 2,800 | 3,801 | 100.0000% | 100.00% | 230 / 283 | 136 / 136 / 585 | 1.1% | 22% | none |
| oversold | 301 | 3,627 | 3,801 | 100.0000% | 100.00% | 334 / 391 | 138 / 135 / 599 | 6.3% | 12% | none |
| real-homes | 301 | 2,765 | 3,712 | 100.0000% | 100.00% | 434 / 638 | 1,108 / 1,109 / 1,119 | 3.9% | 63% | none |
| server-faults | 301 | 2,989 | 3,801 | 100.0000% | 100.00% | 296 / 339 | 363 / 371 / 634 | 1.6% | 23% | none |

Each row is a valid run. Two are second attempts, because the harness first ran 12 and 15 ms late on a busy
machine: `real-homes`, and `final` with seed 303. Those attempts carried 2,766 and 3,627, with no skip.

## Simulator

Measured at commit 6fa89b5, with seeds that development did not use. A run gives the same report on any machine;
`final.toml` takes 2 to 3 minutes on 8 cores.

| Case | Seed | Carried | Bound | On time | Skip-free | p99 / worst window, ms | Answer / wait / first play p99, ms | Edge share | Cross-site | Broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all-droppers | 301 | 3,500 | 3,980 | 100.0000% | 100.00% | 290 / 297 | 134 / 134 / 595 | 4.1% | 22% | none |
| all-droppers | 302 | 3,500 | 3,980 | 100.0000% | 100.00% | 296 / 303 | 132 / 132 / 597 | 4.2% | 24% | none |
| all-droppers | 303 | 3,500 | 3,980 | 100.0000% | 100.00% | 297 / 306 | 144 / 144 / 600 | 4.2% | 20% | none |
| beyond-reserve | 301 | 3,210 | 3,443 | 97.8556% | 88.34% | ∞ / ∞ | 136 / 135 / 590 | 6.8% | 25% | timeliness |
| beyond-reserve | 302 | 3,266 | 3,443 | 97.9595% | 89.91% | ∞ / ∞ | 133 / 131 / 601 | 6.8% | 25% | timeliness |
| beyond-reserve | 303 | 3,221 | 3,443 | 97.8833% | 88.67% | ∞ / ∞ | 144 / 144 / 610 | 6.8% | 22% | timeliness |
| final | 301 | 3,627 | 3,801 | 100.0000% | 100.00% | 277 / 291 | 135 / 134 / 592 | 4.8% | 23% | none |
| final | 302 | 3,628 | 3,801 | 100.0000% | 100.00% | 284 / 296 | 132 / 131 / 587 | 4.8% | 24% | none |
| final | 303 | 3,627 | 3,801 | 100.0000% | 100.00% | 284 / 298 | 143 / 142 / 592 | 4.9% | 22% | none |
| final-provisioned | 301 | 4,000 | 4,371 | 100.0000% | 100.00% | 274 / 294 | 135 / 135 / 602 | 2.0% | 21% | none |
| final-provisioned | 302 | 4,000 | 4,371 | 100.0000% | 100.00% | 280 / 297 | 132 / 132 / 593 | 2.0% | 23% | none |
| final-provisioned | 303 | 4,000 | 4,371 | 100.0000% | 100.00% | 281 / 299 | 142 / 142 / 593 | 2.0% | 21% | none |
| fog-rich | 301 | 2,800 | 3,801 | 100.0000% | 100.00% | 229 / 281 | 134 / 134 / 584 | 1.1% | 22% | none |
| fog-rich | 302 | 2,800 | 3,801 | 100.0000% | 100.00% | 227 / 262 | 132 / 132 / 589 | 1.0% | 24% | none |
| fog-rich | 303 | 2,800 | 3,801 | 100.0000% | 100.00% | 227 / 250 | 144 / 144 / 587 | 1.0% | 21% | none |
| oversold | 301 | 3,627 | 3,801 | 100.0000% | 100.00% | 318 / 363 | 137 / 134 / 596 | 6.3% | 12% | none |
| oversold | 302 | 3,627 | 3,801 | 100.0000% | 100.00% | 315 / 360 | 133 / 130 / 608 | 6.3% | 11% | none |
| oversold | 303 | 3,628 | 3,801 | 100.0000% | 100.00% | 317 / 362 | 145 / 144 / 594 | 6.3% | 12% | none |
| real-homes | 301 | 2,766 | 3,712 | 100.0000% | 100.00% | 433 / 634 | 1,111 / 1,111 / 1,118 | 3.9% | 63% | none |
| real-homes | 302 | 2,682 | 3,751 | 100.0000% | 100.00% | 398 / 527 | 1,117 / 1,117 / 1,120 | 3.8% | 65% | none |
| real-homes | 303 | 2,357 | 3,744 | 100.0000% | 100.00% | 401 / 521 | 1,120 / 1,122 / 1,140 | 3.9% | 62% | none |
| server-faults | 301 | 2,989 | 3,801 | 100.0000% | 100.00% | 294 / 336 | 363 / 371 / 631 | 1.6% | 23% | none |
| server-faults | 302 | 2,957 | 3,801 | 100.0000% | 100.00% | 289 / 335 | 356 / 1,120 / 642 | 1.7% | 25% | none |
| server-faults | 303 | 2,980 | 3,801 | 100.0000% | 100.00% | 294 / 334 | 339 / 363 / 661 | 1.6% | 25% | none |

- In `beyond-reserve`, 3,628 or 3,629 players are admitted, and every chunk is on time from 3 s after the
  power starts to return.
- In `all-droppers`, both replaying nodes and no other are banned in each seed, within 1 s of the fault's start.
- In `final`, receiver reports demote all 80 dropping nodes and no other.
- In `real-homes`, every group is admitted in full and no player skips. Its cut takes players too, which lowers
  *carried*, and its slowest answers are the 50 players who must first find that UDP is blocked.
- In `server-faults`, no player skips, and the origin gap is 580 to 620 ms. *Carried* is below 3,000 because of churn.

### Stress scenarios

`scenarios/stress/` has smaller systems with other rates, mixes and faults. The system was corrected against
them, with other seeds, so they are not an independent test.

| Case | Seed | Carried | Bound | On time | Skip-free | p99 / worst window, ms | Answer / wait / first play p99, ms | Edge share | Cross-site | Broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distant-overload | 301 | 9 | 76 | 87.2869% | 24.14% | ∞ / ∞ | 1,765 / ∞ / 2,522 | 134.5% | 97% | timeliness |
| edge-misses-chunks | 301 | 32 | 719 | 88.0524% | 80.00% | ∞ / ∞ | 91 / 91 / 2,172 | 25.8% | 0% | timeliness |
| edge-only-surge | 301 | 1,763 | 1,900 | 100.0000% | 100.00% | 283 / 296 | 1,173 / ∞ / 600 | 7.1% | 43% | none |
| fat-nodes | 301 | 273 | 293 | 100.0000% | 100.00% | 231 / 339 | 144 / 162 / 508 | 9.8% | 59% | none |
| frozen-fog | 301 | 1,087 | 1,140 | 100.0000% | 100.00% | 277 / 288 | 139 / 141 / 582 | 6.7% | 63% | none |
| full-failover | 301 | 1,085 | 1,164 | 100.0000% | 100.00% | 345 / 385 | 140 / 144 / 588 | 5.3% | 62% | none |
| full-homes | 301 | 847 | 1,026 | 99.9997% | 99.82% | 483 / 678 | 327 / 387 / 651 | 6.5% | 71% | none |
| heavy-churn | 301 | 1,423 | 1,727 | 100.0000% | 100.00% | 338 / 352 | 137 / ∞ / 630 | 3.9% | 60% | none |
| isolated-overload | 301 | 0 | 33 | 66.2047% | 21.05% | ∞ / ∞ | 1,523 / 0 / 2,344 | 137.4% | 52% | timeliness |
| late-droppers | 301 | 895 | 956 | 100.0000% | 100.00% | 294 / 304 | 147 / 260 / 570 | 6.7% | 79% | none |
| late-losses | 301 | 1,794 | 1,900 | 99.8037% | 99.01% | 350 / 1,584 | 137 / 137 / 613 | 7.3% | 42% | none |
| long-outage | 301 | 653 | 760 | 93.9267% | 91.60% | ∞ / ∞ | 143 / 342 / 577 | 6.5% | 71% | timeliness |
| long-peak | 301 | 918 | 1,140 | 100.0000% | 100.00% | 1,189 / 1,249 | 129 / 129 / 1,154 | 8.2% | 6% | none |
| many-sites-down | 301 | 94 | 508 | 100.0000% | 100.00% | 309 / 729 | 1,994 / 1,994 / 650 | 25.4% | 92% | none |
| one-skipping-viewer | 301 | 16 | 21 | 98.3160% | 85.71% | ∞ / ∞ | 104 / 93 / 641 | 49.4% | 0% | timeliness |
| overstated-uplinks | 301 | 1,653 | 1,877 | 100.0000% | 100.00% | 311 / 390 | 139 / 141 / 596 | 5.3% | 46% | none |
| rate-rise | 301 | 1,087 | 1,194 | 100.0000% | 100.00% | 724 / 767 | 139 / 141 / 582 | 6.3% | 62% | none |
| site-pause | 301 | 100 | 107 | 99.9975% | 99.00% | 1,624 / 1,697 | 88 / 88 / 514 | 5.3% | 0% | none |
| slow-supply | 301 | 1,087 | 1,149 | 100.0000% | 100.00% | 349 / 421 | 139 / 141 / 582 | 6.6% | 62% | none |
| unmeasured-overload | 301 | 0 | 63 | 44.6004% | 0.00% | ∞ / ∞ | 1,587 / 5,151 / 2,929 | 287.1% | 75% | timeliness |
| viewer-outage | 301 | 319 | 398 | 96.5220% | 89.42% | ∞ / ∞ | 141 / 178 / 585 | 5.3% | 69% | timeliness |

Seven of the 21 break `timeliness`, and none breaks another promise.

- `long-outage` and `viewer-outage` freeze players, and `edge-misses-chunks` takes down the only edge, which breaks
  `timeliness` by definition.
- `one-skipping-viewer` and the three `-overload` scenarios test that admission stops while viewers skip. The first
  loses 79% of its fog. The others add players at 30% loss to severe faults, and two carry nobody at their worst moment.
- `late-losses` is 1% short of capacity by design, and breaks `timeliness` with some seeds.
- An infinite wait means that over 1% of the early joins were never admitted.

Capacity does not leak: in `hour-of-churn.toml` with seed 301, the mean number admitted per five minutes stays between
105 and 109, with no trend, and no promise is broken.

## The planner

At commit 6fa89b5. The simulator's seed is 301, and 301 to 303 for `final`. Unequal uplinks are given to
[`fogrelay plan`](../../docs/renditions.md#planning-capacity) as their mean, and `--peak-ratio` is the scenario's.

| Scenario | `fogrelay plan` | `fogrelay bench` | Error |
|---|---|---|---|
| `final` | 3,628 | 3,627 to 3,628 | 0.0% |
| `edges-alone` | 375 | 376 | -0.3% |
| `stress/long-peak` | 918 | 918 | 0.0% |
| `stress/late-droppers`, uplinks of 20 to 60 Mbps | 928 | 895 | +3.7% |
| Small edges: 400 Mbps, with 300 uplinks of 10 to 50 Mbps, droppers and a 5% cut | 1,594 | 1,318 | +21% |
| `national` on [300 machines](scale.md), at a tenth of the bitrate | 1,088,593 | 1,080,646 | +0.7% |
