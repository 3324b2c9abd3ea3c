# Results of releases 0.1.0 to 0.3.0

A report of past runs, each with its commit. [docs/results.md](../../docs/results.md) has the latest figures. Unless stated
otherwise, the machine is a virtual machine with 32 AMD EPYC vCPUs, and traffic stays on loopback.

## Scenarios

```sh
tools/run_scenarios.py --seeds 4011 4012 4013 [--mode sockets] [CASE...]
```

Viewers [carried](../../docs/promises.md#figures) within the promises, at full size and with default settings. One player stands
for 3,000 viewers. *Bound* is what the supply could carry with no headers and no loss. Unless stated otherwise, the
figures are from the simulator at commit `3e33f23`, with seeds from 4011.

### Match day

`match-day` has all features on, and offers 4,000 viewers. Five seeds of each row:

| Scenario | Carried | Played share of the bound: median, and range | Skip-free | p99 delay, ms |
|---|---|---|---|---|
| `match-day` | 3,988-3,996 | 90.5%; 89.8-92.1% | 99.85-100% | 668-721 |
| `match-day-half-forecast` | 3,990-3,996 | 90.2%; 88.0-91.1% | 99.85-99.98% | 674-727 |
| `match-day-double-forecast` | 3,989-3,996 | 90.3%; 88.7-91.1% | 99.78-99.98% | 673-722 |
| `match-day-decline`, in which half of the homes lose 40% of their upload | 3,967-3,995 | 89.0%; 88.2-92.7% | 99.58-99.83% | 952-997 |

No run broke a promise, and each answered 99% of its joins within 1 s. Release `bb1ba53` carried 3,529 at 82.6%, with one
seed. [The journal](../switch-in-place.md#the-remaining-95) accounts for the rest of the supply.

At `2e0776c`, with seed 8101, `match-day` carries 3,995 at 90.3%, and `final` 3,627. Neither breaks a promise.

The aim that nobody on a good line is two renditions below a raised viewer is **missed**. After the surge, up to 3 viewers
are at one time, and up to 40 with a wrong forecast, because a new viewer starts on its entitlement and is raised later.

### Single features

| Scenario | Seeds | Carried | Skip-free | p99 delay, ms | Broken promises |
|---|---|---|---|---|---|
| `final` | 5 | 3,627-3,628, or 95.4% of the bound | 100% | 322-335 | none |
| `real-final` | 5 | 3,465-3,543, or 91.7-93.3% | 100% | 660-715 | none |
| `real-final-browsers` | 5 | 3,430-3,514, or 91.2-92.7% | 100% | 665-725 | none |
| `real-final-slow-lines` | 2 | 91.3-91.6% | 97.8% | ∞ | `timeliness`, on lines below the bitrate |
| `transients` | 2 | 1,812-1,813 | 100% | 839 | none |
| `server-faults` | 1 | 2,964 | 100% | 286 | none |
| `beyond-reserve` | 1 | 3,239 | 87.6% | ∞ | `timeliness` |
| `final-ladder` | 2 | 4,000, of which 2,956-2,975 at 4 Mbps | 100% | 326-329 | none |
| `ladder-blackout` | 2 | 3,669-3,675 | 78.5-85.0% | 538-703 | none |

At `74f49c7`, with seed 921, and with no skip and no broken promise:

| Scenario | Carried | Bound | p99 delay, ms |
|---|---|---|---|
| `final-provisioned` | 4,000 | 4,371 | 315 |
| `fog-rich` | 2,800 | 3,801 | 240 |
| `all-droppers` | 3,500 | 3,980 | 405 |
| `oversold` | 3,627 | 3,801 | 328 |
| `edges-alone` | 376 | 400 | 269 |

`beyond-reserve` cuts three times the reserve. `server-faults` has churn, which lowers *carried*.

At `6cc4f17`, real video on a line that steps through 8, 3, 1.5 and 8 Mbps had no skip in 14 runs. The longest freeze
was 450 ms in Chromium, and 801 ms in ffmpeg.

### Sites and ISPs

At `f92adb6`, with seeds 801 to 803, and with no skip and no broken promise.

| Scenario | Of the bound | Across sites | Across ISPs | p99 delay, ms |
|---|---|---|---|---|
| `country`, `--bitrate-scale 0.1` | 94.8% | 7.4-7.7% | 8.5-9.6% | 1,380-1,400 |
| `country`, `--scale 0.25` | 95.3-95.4% | 9.5-11.6% | 38-39% | 361-363 |
| The same with hashed pools | 95.3-95.4% | 86% | 72-73% | 373-375 |
| `regions`, `--bitrate-scale 0.1` | 94.7% | 30.0-31.3%; the geography forces about 26% | | 1,372-1,378 |

### Sockets mode

A run is [valid](../../docs/bench.md) if its harness is never late. No valid run broke a promise. `country` ran on 12 hosts of 8 cores.

`match-day` leaves little spare CPU time on 32 cores. Two of four runs there were invalid, as were all three on 12 shared
hosts. Those ran 0.1 to 3.1 s late, carried 2,799 to 3,892, and broke promises.

| Scenario | Commit | Carried | p99 delay, ms |
|---|---|---|---|
| `match-day`, two valid seeds | `3e33f23` | 3,988-3,995; a played share of 90.1-90.4%; 99.78-99.92% skip-free | 696-723 |
| `final` | `74f49c7`, `1b0ef7f` | 3,626-3,627 | 326-335 |
| `transients`, two valid seeds | The same | 1,812-1,813 | 846-852 |
| `real-final`, two valid seeds | `74f49c7`, `a1253fd` | 92.9-93.9% of the bound | 679-680 |
| `final-ladder` | `e2a8044` | 4,000, of which 2,941-2,946 at 4 Mbps | 335-347 |
| `country`, `--bitrate-scale 0.1` | `e2a8044` | 94.8%; at most 8.1% across sites, and 9.0% across ISPs | 1,390-1,449 |

### Real video

`tests/e2e/measure_real_video.py` plays x264 at 4 Mbps on real processes, with 60 fog nodes and a 5% cut, on 8 cores.
With 150 viewers, six of six runs had no skip, and 0.996 to 1.000 wire bytes per byte played, feeds excluded. With 273,
five of six had no skip. Without packing, that was four of six, at 1.032 wire bytes per byte. The other runs had
thousands of skips, probably because the machine was saturated. [The journal](../chunk-packing.md) has more.

## Random schedules

```sh
tools/random_scenarios.py --first-seed 15000000 --count 10000 [--class transient] [--features ladder,browsers]
```

Each [schedule](../../docs/bench.md#random-fault-scenarios) draws its own features, and must keep every promise and liveness;
severe faults may break only `timeliness`. At commit `70b4fb0`:

| Class | Failures | Most frequent rules |
|---|---|---|
| Mild | **21 of 2,000** | `window_p99_over_3_s` 21, `run_p99_over_3_s` 9 |
| Transient | **27 of 2,000** | `window_p99_over_3_s` 17, `below_entitlement` 8, `run_p99_over_3_s` 2, `rendition_lowered` 2 |
| Severe | **196 of 6,000** | `join_unanswered` 35, `below_entitlement` 26, `no_second_edge_asked` 23, `player_not_playing` 22 |

None failed an assertion, lost a chunk, played a wrong byte or exceeded a cap. In 16, skips were not logged.
[A report](failing-schedules.md) lists the seeds by rule.

## Scale

`national.toml` on [several hosts](../../docs/bench.md#several-hosts) of 6 cores, each with one site, 400 fog nodes and 4,000
offered players, at `--bitrate-scale 0.1`. One run each; none broke a promise.

| Machines | Commit | Carried | Of the bound | Skips | p99 delay, worst 5 s |
|---|---|---|---|---|---|
| 8 | `6fa89b5` | 28,838 | 94.8% | 0 | 1,437 ms |
| 32 | `632b9e6` | 115,354 | 94.8% | 0 | 1,415 ms |
| 300 | `6fa89b5` | 1,080,646 | 94.8% | 26 of 249 million | 1,478 ms |

`national-match-day.toml`, which has all features on, **does not yet work at this scale**. Cut to 16 sites of 1,000 viewers, it
admits all and carries 97.8% in the simulator at `2e0776c`, and joins wait 3.6 s at p99. It breaks `admission` twice, and 2.1% of the viewers skip.
[The journal](../national-match-day.md) has the runs on 8 and 32 machines.

**12 million viewers were not run.** The largest run has a tenth of the homes at a tenth of the bitrate, where
chunks last ten times as long. Its share of the bound gives 10.8 million on the full supply. That rests on the
edge's rate above, and on one run of the full [control plane](scale.md#control-plane) at
`2cd9a9d`.

## The planner

[`fogrelay plan`](../../docs/renditions.md#planning-capacity) is within 0.6% of the carried viewers in
each of the above runs of `match-day`, `final`, `real-final` and `real-final-browsers`.

`tools/check_planner.py` compares it with the simulator on random supplies. Of 100 new ones, near commit `820b58e`, 97 were within
5% and 91 within 3%. The worst errors were -13.1% and +8.4%.

## Failover

One [run on 18 machines](../../docs/bench.md#faults-on-separate-machines) at commit `820b58e` had a ladder of real video, and an MTU of 60,000.
The system was full: 228 viewers played at 4 Mbps, and 27 waited. Five of the viewers used Chromium.

| Fault | Viewers that skip | Playback recovers in | All renditions recover in |
|---|---|---|---|
| A site loses power, is paused for 0.3 to 8 s, is cut off, or has a CPU quota | 0 | | |
| Delay spikes; 5% of the fog nodes lose power | 0 | | |
| The active origin loses power, is destroyed, is cut off, or is paused for 3 s | 0 | 0.6-1.0 s | |
| The highest rendition stops for 10 s | 0 | 0.8 s | 25 s |
| A quarter of the fog nodes lose power | 216 | 1.1 s | 20 s |
| They are paused for 3 s | 132 | 1.0 s | 9 s |
| They have a CPU quota | 28 | 8.5 s | 13 s |
| Some viewers are cut off for 8 s | 44 | 8.4 s | 11 s |

The power loss and the pause of a quarter of the fog nodes exceed the reserve, and broke `timeliness`. **`rate_cap` was broken
too**: some fog nodes sent 1.015 times their cap in one second, where 1.01 is allowed.

The [independent check](../../docs/bench.md#the-independent-check) passes at commit `70b4fb0` with seed 84001: on real processes with one
rendition, with a ladder and with Chromium, and on the simulator's trace. It [fails on an overloaded
machine](../independent-check.md).

## The browser player

The match clock at 4 Mbps, with 30 fog nodes behind NATs, in network namespaces on 32 AMD EPYC vCPUs. As root:

```sh
/usr/bin/python3 tests/e2e/measure_web_player.py nat --browser firefox   # Or start, cpu, or soak --duration-s 1800.
```

| | Chromium | Firefox |
|---|---|---|
| Bytes from fog nodes in the first 60 s, behind each of the four NAT types, while the busiest fifth die; two runs of each | 98.5 to 100%, no skip | 97.7 to 99.9%, no skip |
| Camera to screen in those runs, p99 | 629 to 761 ms | 600 to 923 ms |
| Navigation to first picture at 40 ms round trip, 30 loads without a cache | 0.93 to 1.61 s | 0.93 to 1.51 s |
| Download, with gzip | 386 KB | 386 KB |
| CPU time of the whole browser before decoding, three runs | 12 to 14% of a core | 23 to 27% |
| 30 minutes, 10 of them hidden, with a fog node dying every 2 s | No skip; 3,860 connections | No skip; 1,713 connections, with a node dying every 1.5 s |
| The browser's private memory in the first and the last of those minutes | 334 and 344 MiB | 472 and 572 MiB; Firefox keeps 34 KiB of each closed connection |

Behind a symmetric NAT, the fog nodes' NATs were address-restricted, and otherwise port-restricted. The first picture
and the CPU time are from an idle machine; [an overloaded one](../browser-page.md#on-an-overloaded-machine) misses
1 s to the screen and 2 s to the first picture.

At `012a002`, in runs of 25 s behind each NAT type, the p99 from camera to screen was 697 to 735 ms in Chromium. On a
busy machine it was 655 to 1,181 ms in Chromium, and 654 to 931 ms in Firefox.

## Soak test

`/usr/bin/python3 tests/e2e/measure_soak.py --state-dir DIR` plays to 4 players for 30 minutes, and fails one of 30
fog nodes every 4 s. With `--seed 5` at commit `6fa89b5`, 483 faults caused no skip and no decoding error. The p99
delay was 107 ms in the first 3 minutes and 105 ms in the last, and no role grew by more than 1 MiB.
