# A full system on separate machines

## Problem

The only run with real power loss and partitions had 12 players, one rendition, no browser and idle edges
([report](reports/failover.md)). Its checker knew four promises. A full system behaves differently: a fault there takes
capacity that admitted players need, while others wait for it.

## Design

`check_hosts.py` fills the record of the [independent check](independent-check.md), so all of its rules and planted faults
apply unchanged. `fogrelay configure` writes the servers' files, with etcd over TLS.

| Choice | Alternative, and why not |
|---|---|
| Each host compares its players' output with the input as it arrives, and keeps only the ranges. | The earlier tool stored the output. That is 73 GB for this run. |
| The video is a 20 s clip from x264 for each rendition, repeated with continuous timestamps. The first packet of each frame has a user data message with its index. | A 690 s ladder has 650 MB to copy to each host. A table of packet hashes cannot tell the repetitions apart. |
| Each host captures what it sends from or to the servers' ports, and those of its first fog node or player. A kernel filter drops the rest. | All stripes are about 55 million packets. The 12 million that remain take 84 s to decode. |
| Each host samples the encoder's clock twice a second, and the check fits an offset and a drift to the quarter with the shortest round trips. | The machines' clocks agree only within tens of milliseconds, and the rule on early skips allows 20 ms. |
| `timeliness` is required through every fault of a site or an origin. It is left out only for a failed player's own chunks, and until 10 s after a loss of fog nodes beyond the reserve. The table shows those too. | We first exempted the loss of an edge as well, expecting skips. There were none. |

Every player is checked for `integrity`, `order`, `timeliness`, the time and the log of its skips, and its admission and
entitlement. Every grant of a scheduler is checked for `dead_assignment`, and every edge for `rate_cap`. The requests before
a skip, withdrawn stripes, `hop_count` and a fog node's `rate_cap` are checked only where the record has the stripes.
The stream has no audio and no B-frames, and the encoder sends UDP instead of SRT.

## Result

Eighteen virtual machines with 50 cores ran three origins, three sites of 40 Mbps, 60 fog nodes of 15 Mbps, 250 native players and
5 in Chromium, for 650 s. The renditions had 4,000, 2,400 and 1,200 kbps, and there was no forecast. Each machine with players
replaced one every 10 s. The tunnels between the machines had an MTU of 60,000, and their processors differ by up to a factor of 2.
This is one run, of the programs at `820b58ee`. The median delay was 164 ms, and the p99 867 ms, over 2.6 million due chunks.

The outage of 80 s is a destroyed machine, which returned with an empty disk and a new etcd member. A delay is 400 ms in one
direction. A CPU quota is 60% of what the processes used in the second before.

| Start, s | Fault | Playing | Waiting | Skipping | Over 3 s, % | Longest gap, s | Lowered | Playback, s | Rendition, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | none | 0 | 0 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 40 | power_loss, 3 fog nodes, 8.3 s | 226 | 29 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 65 | power_loss, etcd-0 and origin-0, 8.3 s | 227 | 28 | 0 | 0.0 | 0.7 | 0 | 0.6 | 0 |
| 90 | power_loss, etcd-1 and origin-1, 80.0 s | 228 | 27 | 0 | 0.0 | 1.0 | 0 | 1.0 | 0 |
| 110 | pause, edge-0 and scheduler-0, 0.3 s | 228 | 27 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 122 | pause, 15 fog nodes, 0.3 s | 228 | 27 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 135 | pause, edge-1 and scheduler-1, 0.8 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 175 | partition, edge-1 and scheduler-1, 8.3 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 203 | power_loss, edge-2 and scheduler-2, 5.3 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 230 | power_loss, 15 fog nodes, 8.3 s * | 228 | 27 | 216 | 7.2 | 0.5 | 217 | 1.1 | 20.1 |
| 270 | partition, players, 8.3 s | 228 | 27 | 44 | 19.4 | 7.8 | 6 | 8.4 | 10.6 |
| 300 | partition, etcd-2 and origin-2, 8.3 s | 228 | 27 | 0 | 0.0 | 0.9 | 0 | 1.0 | 0 |
| 320 | delay, edge-0 and scheduler-0, 5.3 s | 228 | 27 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 340 | delay, 15 fog nodes, 5.3 s | 228 | 27 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 360 | delay, players, 5.3 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 393 | pause, etcd-1 and origin-1, 0.3 s | 228 | 27 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 402 | pause, etcd-1 and origin-1, 3.0 s | 228 | 27 | 0 | 0.0 | 0.7 | 0 | 0.6 | 0 |
| 415 | pause, edge-1 and scheduler-1, 2.0 s | 225 | 30 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 440 | pause, edge-0 and scheduler-0, 8.0 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 475 | pause, 15 fog nodes, 3.0 s * | 227 | 28 | 132 | 2.0 | 0.5 | 131 | 1.0 | 9.0 |
| 500 | pause, browsers, 8.0 s | 227 | 28 | 3 | 1.3 | 5.4 | 0 | 6.2 | 0 |
| 526 | cpu_quota, edge-2, 10.0 s | 227 | 28 | 0 | 0.0 | 0 | 0 | 0 | 0 |
| 561 | cpu_quota, 15 fog nodes, 10.0 s * | 228 | 27 | 28 | 0.7 | 1.4 | 28 | 8.5 | 12.9 |
| 600 | stopped_track, track 0, 10.0 s | 228 | 27 | 0 | 0.0 | 0.8 | 228 | 0.8 | 25.0 |

- Fault: * marks one beyond the reserve, during which `timeliness` is not required.
- Playing: admitted players at its start.
- Skipping: players with a chunk that missed its deadline.
- Over 3 s, %: of the chunks in the worst 5 s, with no exception; `timeliness` allows 1.
- Longest gap, s: of one player, with the input that no origin published.
- Lowered: players that moved below their admitted rendition.
- Playback, s: from its start to the end of the last gap.
- Rendition, s: from its start until the last lowered player was restored, or left.

Of the 36 rules, 31 passed, 4 had no case, and `rate_cap` failed. Each detected its planted faults. As the contract words it,
`timeliness` was broken four times: twice by the loss of a quarter of the fog nodes, and twice by players that were themselves away.

Two earlier runs had the same kinds of fault:

| Run | Without a forecast, at `5f17f50a` | The run above | 383 players and a forecast of 165, at `c474a8e9` |
|---|---|---|---|
| Players that skip when a quarter of the fog nodes lose power | 197, for up to 0.8 s | 216, for up to 0.5 s | 20, for up to 0.4 s |
| The same under a CPU quota | 6 | 28 | 0 |
| Players that skip under an edge's CPU quota | 0 | 0 | 14 |
| Players that fall to the lowest rendition for a shortage when the highest stops | 118 of 229 | All 228 switch for the stop itself | Not counted |

Only the middle one keeps its fog nodes in a switch down. Nobody had to wait for long in the last.

## Findings

| Finding | Evidence | Outcome |
|---|---|---|
| Fog nodes sent up to 1.015 times their cap in one second. The limit is 1.01. | 7 of 8 traced nodes whose 14 or 15 processes ran on three cores, and 0 of 7 on one core. No edge. | Open. The pacer counts bytes after the system call returns. Probably another core holds the interface's queue then, and sends the packets up to 5 ms later. |
| With 14 fog nodes on one saturated core, they shed needed stripes, and accepted new players while such a player lacked stripes. | 274 and 53 cases, in the run with a forecast. The sheddings were all on that host. | The shedding is permitted, but we had not recorded the shortage as a fault. The joins are not traced. |
| A browser lacked the last whole frame before one skip, after a pause. | Once, in that run, on an overloaded host | Not traced. |

These errors were the check's own:

- With 150 threads, the recorder on the slowest host fell seconds behind, which looked like late chunks and a truncated output. It now
  reads the output four times a second, and collects no garbage.
- An edge granted admission to a waiting player during its partition. The player never received it, but the capture is at the sender.
- Players probe a restarted fog node for their old subscriptions, which looked like renewals that it ignored.
- The replaced origin's faults ran late, and once paused the successor of a paused origin. That lost 4 s of input.
