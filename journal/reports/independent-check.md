# The independent check

A report of past runs. [docs/results.md](../../docs/results.md) has the latest figures.

A second check of the [promises](../../docs/promises.md), written apart from the system and from `src/testing/checker`.
It shares no code with either.

```sh
sudo apt-get install python3-cryptography nftables iproute2 etcd-server
make build
sudo tools/independent_check/check_promises.py [--seed N] [--only processes|ladder|simulator]
```

Its three parts run at once. It takes 4 minutes, prints a table of rules, and exits with 0 only if every rule
passes and detects its planted fault. After a failure it keeps its logs and its packet capture.

## Real processes

`fogrelay up` runs in a private network and PID namespace with MTU 1,500: three origins with etcd,
4 sites of 20 Mbps and 40 fog nodes of 3 Mbps. Up to 44 `fogrelay play` processes ask for about 32
admissions. Every 3 s one viewer leaves, by SIGTERM or SIGKILL, and a new one joins.

| Record | Source |
|---|---|
| Input and `t0` | The tool is the encoder. It sends a seeded 4 Mbps transport stream with keyframes and peaks over UDP, and notes when it sent each frame. Each packet holds its own index. |
| Playback | Each player's `--output`, `--events` and log, through pipes. Every byte is compared with the input. Times are the tool's, not `delay_ms`. |
| Packets | A packet socket with kernel timestamps sees each datagram, before nftables drops it. The run fails if the capture loses one. |
| Control messages | The tool decrypts them with the processes' key log and its own decoder. |
| The origins' logs | `fogrelay fetch`, periodically and at once after each origin returns. |

| Seconds | Audience | Faults |
|---|---|---|
| 15 to 73 | Admission exhausted | 5% of fog nodes killed, then frozen, then cut off. Two schedulers frozen, then all killed. The active origin killed and restarted with an empty disk, then frozen, then cut off. 3% loss for players. One player frozen for 14 s, and one for 24 s. |
| 73 to 122 | 18 players | One edge at a time killed, frozen, cut off from the origins, and cut off one way. 10% of fog nodes killed. 5% loss for fog nodes. One player frozen. All three origins killed together. |
| 122 to 160 | Admission exhausted | Half of the fog nodes killed for 11 s, far beyond the reserve. |

## Rules

| Promise | Rule | Planted fault |
|---|---|---|
| `integrity` | A player's output is the bytes of the chunks that it logged as played, from a keyframe. | One packet removed |
| `order` | Played sequence numbers increase, for as long as the process runs. | Two releases swapped |
| | No input is published twice, across epochs too. | A chunk repeated |
| `timeliness` | 99% within 3 s, in the run and in each 5 s window. | One player delayed by 3 s |
| `skip` | None earlier than one RTT before the deadline. | A skip 10 ms too early |
| | An edge was asked for that chunk or for all 20 stripes, and another if it was silent, unless a refusal that covers it was in force. | A skip with only a refusal of the next chunk |
| | The stripes delivered and those requested are at least 20. | 16 delivered and 3 requested |
| | Due minus played equals the logged skips. | One release removed |
| `durability` | Any origin that answers has each chunk of the last 60 s that an edge had. | One chunk removed |
| | All origins give the input's bytes, and the same ones, for one number. | A number reused |
| `dead_assignment` | No grant names, and no player subscribes to, a node that failed over 5 s ago. | A failure 5.01 s before each |
| `admission` | A join is answered in 5 s while any edge is up. | An answer removed |
| | No session ends, unless a fault kept the player away for over 15 s. | An instruction to wait after 14.9 s |
| | After a shorter absence, the player is playing within 3 s. | No play after 14.9 s; the same in a constant shortage, after a join |
| | A player that edges only tell to wait says so within 2 s. | The notice removed |
| | No edge admits a new player while a returning one waits there. | One admitted 1 s later |
| | No edge withdraws a requested stripe unless 20 others are being sent. | 20 withdrawn with a refusal; the same at 84% of a shrunk capacity |
| | Edges send the stripes that they have granted. | A grant without packets |
| | No fog node ends a needed subscription unless 20 others are being sent when it stops, or 1 s after the player leaves it. | The only source ended; left after a notice; the same at 89% of an intact capacity, and at 74% of a shrunk one |
| | A fog node with renewals and a feed sends a needed stripe within 2 s. | Renewals without packets |
| | No server takes a join while a player lacks what it withdrew. | One admitted 1 s later |
| | Nobody is admitted or readmitted 2.5 s into an overload. | An overload added; a readmission at a slowed edge |
| `hop_count` | Stripes take only the permitted hops, and homes of one role exchange no packet. | A fog-to-fog stripe |
| `rate_cap` | No edge or fog node sends over 1.01 s of its cap in any second. | 1.015 times the cap |

The faults are planted in a copy of each run's own record. `tests/tools` also plants flipped bits
in the bytes of an output. A process that exits by itself fails the run.

## Renditions

The part `ladder` has renditions of 2,000, 1,150 and 500 kbps, 3 sites of 12 Mbps, 40 fog nodes of 1.5 Mbps, and a
forecast of 40 viewers. The supply carries about 32 at the highest rendition. One player has a ceiling.

| Seconds | Audience | Faults |
|---|---|---|
| 0 to 63 | 20, then 52 | Two downlinks limited to 1,600 and 900 kbps. 5% of fog nodes, the active origin and all schedulers killed. One player frozen. |
| 63 to 111 | 52 | 30% of fog nodes killed for 11 s. |
| 111 to 180 | 18 | All edges restart while the highest rendition stops. The second stops while an origin and a player freeze. One edge frozen. |

All rules above apply to each track, except the first. These are added:

| Promise | Rule | Planted fault |
|---|---|---|
| `integrity` holds per track | The output has only whole frames of the encoder, from chunks logged as played. | A foreign packet; a frame without its last packet; an unlogged frame |
| | Every played frame from a keyframe on is output. | The frame before a switch removed; the keyframe after it removed |
| `order`: a switch is at a keyframe | The new track's first chunk, and its first output frame, are a keyframe. | The switch one chunk later; one frame later |
| `order`: no moment twice | Output frames increase on the timeline. | One frame in both tracks |
| | No frame is played or skipped in both tracks. | One chunk more of the old track, played or skipped |
| `skip`: no moment omitted without a log | The old track is due up to the new track's first chunk. | Its last chunk removed |
| | A player leaves a stopped track within the switch time of 6 s. | 6.1 s |
| `admission`: lowered only if it would skip | Its link was not intact, its track had stopped, or it had a shortage after a fault. The player's own reason is ignored. | A fault without a shortage; a refusal 15.1 s after a fault; a link of 1.26 times the peak |
| `admission`: restored ahead of any join | The joins admitted meanwhile take less than it lacks. | A join 2.1 s after the lowering |
| | It leaves each lower track within 21 s, or 31 s after a supply fault, or 36 s after a fault of its link. | 21.1 s |
| The viewer's wish | No track is above its ceiling. | A ceiling just below its track |

Not checked with a ladder: audio, HLS, browsers, several streams, a ceiling that changes, the admitted rendition after
the grace period, and simulator traces, whose requests name no track.

## The simulator

The same rules run on the `--trace` of `--scenario` (default `server-faults.toml`) at `--scale`
(default 0.05). The tool also recomputes `on_time_fraction`, the delay quantiles and the carried
players. The figures, and the set of broken promises, must agree with the report.

## Where the check departs from the promises

- `timeliness` leaves out the 16.5 s around the loss of half the fog nodes, when the supply cannot
  carry the admitted players, and a player while it is frozen, cut off or waiting to rejoin. All other rules still apply.
- With a ladder, it leaves out only 6 s after the cut, and 8 s after all edges are killed.
- The capture precedes a limited downlink, so a stripe that its queue drops counts as delivered.
- A server with a capacity fault, which occurs only in the simulator, may withdraw above the documented
  load. The check counts revocable stripes in that load, and does not measure an edge's backlog.
- A trace has no renewals, so a fog node's silent stop is checked only on real processes.
- Renewals to a killed process do not count, if its node has returned on another port.
- Lost packets excuse nothing, so a scenario with very lossy links may fail here and pass `src/testing/checker`.
- The edges are too small to have send threads. The `edge_rate_cap` case of `make bench` covers those.
- SIGKILL loses no unsynced write, and all processes share a clock. `--power-loss` discards those writes;
  clock skew is not tested here.
- Traffic over TCP counts for `rate_cap`, but is not decoded.
- A trace has no RTTs, so the rules assume 100 ms for it.
- The promises of [security](../../docs/security.md), [fog nodes](../../docs/fleet.md) and the
  [runbook](../../docs/runbook.md), such as tokens, quotas and drains, are tested only by `tests/e2e`.

## Result

Commit `43bf9a2`, with `--seed 82`: every rule passes, and detects its planted fault.

| Promise | Cases on real processes | Count | Breaches |
|---|---|---|---|
| `integrity`, `order` | Players' outputs | 84 | 0 |
| `timeliness` | The run and its windows | 158 | 0 |
| `skip` | Skips | 1,213 | 0 |
| | Due chunks | 67,774 | 0 |
| `durability` | Audited chunks | 13,562 | 0 |
| `dead_assignment` | Grants | 1,912 | 0 |
| | Subscriptions | 1,910 | 0 |
| `admission` | Joins | 114 | 0 |
| | Admissions | 84 | 0 |
| | Renewals of direct stripes | 1,348 | 0 |
| | Returns within and after the grace period | 2 and 1 | 0 |
| `hop_count` | Stripe packets | 2,467,572 | 0 |
| `rate_cap` | Nodes | 44 | 0 |

One control packet could not be decrypted. The simulator's trace breaks no rule, and the five recomputed
figures agree with its report.
[The journal](../independent-check.md) lists other scenarios in which a promise is broken.
