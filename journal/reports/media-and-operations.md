# Media, fog nodes and operator commands

A report of past runs. [docs/results.md](../../docs/results.md) has the latest figures.

## Camera to screen, recorded in efb4675

`/usr/bin/python3 tests/e2e/measure_screen_delay.py` plays the [match clock](../../docs/media-internals.md#the-match-clock)
in headless Chromium (or `--browser firefox`) for 60 s,
and reads the bar code of every presented frame. Every 10 ms it takes
the age of the picture on screen, so a freeze counts in full. Meanwhile it kills five and freezes five
of the 30 fog nodes, the busiest first. The delay includes encoding and decoding, but no camera, no
display and no network beyond loopback.

| Format and browser | p50 | p99, each of three runs | Maximum | Target at p99 |
|---|---|---|---|---|
| Default, Chromium 156 | 504 to 523 ms | 756, 614 and 526 ms | 829 ms | 1,500 ms |
| Default, Firefox 153 | 905 to 942 ms | 945, 1,023 and 1,099 ms | 1,175 ms | 1,500 ms |
| HLS, Chromium 156 | 1,398 to 1,421 ms | 1,578, 1,488 and 1,507 ms | 1,682 ms | 3,000 ms |
| HLS, Firefox 153 | 1,160 to 1,167 ms | 1,554, 1,417 and 1,671 ms | 1,791 ms | 3,000 ms |

No run had a skip or a restart. The machine was a 32-vCPU guest, shared with other work at load
averages of 18 to 25.

## CPU and memory of ingest and playback, recorded in 845c0b6

`/usr/bin/python3 tests/e2e/measure_media_cost.py` sends H.264 from ffmpeg to one site with three fog
nodes, and measures each process for 15 s. Each cell is the share of one core and the resident size,
as the median of three runs on the same machine, at load averages of 10 to 60.

| Process | 1 Mbps | 4 Mbps | 20 Mbps |
|---|---|---|---|
| Origin with UDP input | 1.1%, 18 MiB | 2.2%, 32 MiB | 5.5%, 102 MiB |
| Origin with SRT input | 2.7%, 21 MiB | 4.0%, 35 MiB | 7.6%, 106 MiB |
| Origin with RTMP input | 2.6%, 42 MiB | 4.5%, 56 MiB | 11.9%, 130 MiB |
| `play` to a file | 0.4%, 12 MiB | 1.1%, 13 MiB | 3.8%, 13 MiB |
| `play` to a file and 1 MPEG-TS reader | 0.6%, 38 MiB | 1.4%, 48 MiB | 5.9%, 79 MiB |
| `play` to a file and 50 MPEG-TS readers | 1.2%, 39 MiB | 3.6%, 49 MiB | 14.6%, 82 MiB |
| `play` to a file and 1 HLS reader | 0.7%, 38 MiB | 1.5%, 48 MiB | 5.4%, 80 MiB |
| `play` to a file and 50 HLS readers | 3.8%, 39 MiB | 5.1%, 48 MiB | 12.0%, 80 MiB |

With `--listen`, a player loads FFmpeg and keeps 7 target durations of HLS, even without an HLS reader.

## Soak test

`/usr/bin/python3 tests/e2e/measure_soak.py --state-dir DIR` runs the match clock for 30 minutes
through 2 sites and 30 fog nodes to 4 players, two of which ffmpeg decodes over MPEG-TS and HLS. Every
4 s on average, a fog node is killed, terminated or frozen for 2 to 30 s, and every minute a further
viewer joins for 20 s.

It fails on a skip, a gap, a decoding error, 10% more memory, or 50 ms more delay.

With `--seed 5` at commit `6fa89b5`, on the same machine, 483 fog faults caused no skip and no decoding
error, and fog nodes delivered at least 99.9% of the bytes. Memory is the largest resident size in each
role. The origin encodes the match clock, and each player packages HLS.

| Minutes | Delay from the origin, p50 / p99 / maximum | Origin | Edge | Scheduler | Fog node | Player |
|---|---|---|---|---|---|---|
| 0 to 3 | 69 / 107 / 195 ms | 97.0 MiB | 16.9 MiB | 10.8 MiB | 10.1 MiB | 49.1 MiB |
| 12 to 15 | 70 / 110 / 165 ms | 97.2 MiB | 17.4 MiB | 10.8 MiB | 10.1 MiB | 49.6 MiB |
| 27 to 30 | 69 / 105 / 218 ms | 97.3 MiB | 17.6 MiB | 10.8 MiB | 10.2 MiB | 50.1 MiB |

## The library's example, as of c33aedb

At 4 Mbps from 30 fog nodes on loopback, the example program uses 0.96% of a core (0.95 to 1.07%) and
9.0 MiB at its peak. These are medians of three 15 s runs of
`/usr/bin/python3 tests/e2e/measure_library.py`, on a busy 32-vCPU AMD EPYC virtual machine.
[performance.md](performance.md) has the figure for an idle one, with stripes that arrive one by one.

## A fog node and its household, recorded in 6029b51

The node measures the one-way delay to its edge and its scheduler. When both show a queue of more
than 20 ms, it lowers its upload limit to 90% of what the link delivered, and asks the players that no
longer fit to move. The limit then rises again, slowly at first. `upload_mbps` is only the upper bound.
Below 3 Mbps the threshold grows, to 38 ms at 1 Mbps, because two of the node's own datagrams take 28 ms.

`pytest -rP tests/e2e/test_polite_uplink.py` puts a node that declares 36 Mbps and sends 5.2 Mbps
behind an 8 Mbps `tc tbf` link with a 2 s queue. No player skipped a chunk in any run.

| Household traffic | Result from 3 s after it starts | Runs |
|---|---|---|
| Constant 5 Mbps | 0.1 ms of queueing at p95; the node keeps 7 or 8 of 24 players | 2 |
| Constant 2 Mbps | 17 to 18 ms at p95, from the node's bursts; it keeps all 24 | 2 |
| One TCP Reno upload | The node sends 0.1 to 0.2 Mbps | 2 |

A flow that keeps the queue below 20 ms by itself, as BBR can, shares the link with the node.

## Operator commands, recorded in 99b79ba

Real processes on loopback, on a shared 32-core AMD EPYC machine; the range of three runs of
`/usr/bin/python3 -m pytest -s tests/e2e/measure_operations.py`. Across machines, a control adds four
round trips.

| Operation | Cluster | Time |
|---|---|---|
| `status` | 129 servers | 0.04 to 0.05 s |
| `freeze-joins` | 64 edges | 0.05 s |
| `freeze-joins`, 8 edges paused | 64 edges | 3.0 s, which is the timeout; the others do not wait for it |
| `resume-joins`, until a waiting viewer plays | 64 edges | 0.28 to 0.41 s |
| `set-rate` as the encoder falls from 4 to 1 Mbps, until all 4 waiting viewers play | 1 edge of 13 Mbps | 11.6 to 11.9 s |
| `drain` | 3 sites, 30 fog nodes, 11 viewers | 2.0 to 2.4 s |
| `drain --cancel` after a restart | The same | 3.1 to 3.3 s |
