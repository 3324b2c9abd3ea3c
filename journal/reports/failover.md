# Failover tests

A report of past runs. [docs/results.md](../../docs/results.md) has the latest figures.

Four tests fail servers while the stream plays. [origin.md](../../docs/origin.md) describes how origins fail
over, and [promises.md](../../docs/promises.md) the rules that the simulator's runs are checked against.

## On separate machines

Eight virtual machines, joined by tunnels with an MTU of 1,500, carry 4 Mbit/s of H.264 and AAC for
470 s. Every hop crosses the network.

| Machines | Cores each | Processes |
|---|---|---|
| 3 | 2 | An origin and an etcd member |
| 2 | 2 | An edge and a scheduler |
| 2 | 2 | 15 fog nodes |
| 1 | 6 | The encoder, 12 players, and an auditor that fetches each origin's whole log every 15 s |

The result at commit `46a98a9`: 102,480 chunks played over 15 epochs, 99.9% of the bytes through fog
nodes, 87 audits, **no violation and no skip**. The p99 delay by the players' own estimate is 415 ms,
set by the period in which all disks were slow. This is one run, and its load is light: it tests
correctness, not capacity.

| Fault | Input that no origin published |
|---|---|
| Leader loses power, with its unsynced writes, for 8 s | 544 ms |
| Leader is paused for 8 s | 563 ms |
| Leader is cut off both ways for 8 s | 552 ms |
| Leader can receive but not send, for 8 s | 539 ms |
| Leader cannot hear the other origins, for 8 s | 1,071 ms |
| Leader, with its clock 1 h ahead, is paused for 4 s; its successor's clock is 1 h behind | 585 ms |
| Leader is shut down cleanly, 6 times | 32 to 85 ms |
| Leader's machine is destroyed, and replaced by an empty one | 925 ms |
| All three origins and etcd lose power, and restart 1 s later | 1,876 ms |
| A standby loses power, twice | none |
| Leader is cut off from the edges for 6 s | none |
| Leader's disk is capped at 20 operations/s for 15 s | none |
| All three disks are capped at 40 operations/s for 15 s | none |
| Leader's disk is full for 20 s | none |
| A site is paused, or can receive but not send, for 8 s | none |
| A site loses power for 5 s, and returns with its clock 2 min ahead | none |
| Half of the fog nodes lose power for 8 s | none |

### Running it

The scripts in `tools/failover/`, which [`check_hosts.py`](../separate-machines.md) has replaced, take addresses and paths, and leave the faults to whatever manages
the machines.

```sh
tools/failover/prepare_hosts.py cluster --origin-hosts IP IP IP --site-hosts IP IP \
    --fog-hosts IP IP --player-host IP
# Copy cluster/ to every machine. On each, also after a crash:
cluster/start-IP.sh DATA_DIRECTORY RECORD_DIRECTORY
# On the player host:
tools/failover/feed_stream.py match.ts ORIGIN_IP:7001 ORIGIN_IP:7001 ORIGIN_IP:7001 &
tools/failover/audit_origins.py RECORD_DIRECTORY --config cluster/edge-0.toml --count 30 &
# Inject the faults, stop the players, audit once more, and then:
tools/failover/check_record.py match.ts RECORD_DIRECTORY
```

Use a source with noise in the picture, so that its packets are unique and gaps can be located.

| Violation | Meaning |
|---|---|
| `integrity` | A played chunk differs from what the origins stored, or holds a packet that the encoder never sent. A chunk with an inserted preamble is checked by packet only. |
| `order` | A player's sequence numbers do not increase. |
| `skip` | A chunk's predecessor was neither played nor logged as skipped. |
| `durability` | An origin answers an audit without a chunk that was played 1 to 60 s earlier. |
| `reuse` | Two audits show different chunks under one sequence number. |

## Real processes on one machine

`tests/e2e/test_origin_failover.py` uses the same feeder, auditor and checker with three origins and
a real etcd. It kills the leader with its etcd member and its disk, pauses the next leader, and then
kills all of etcd and a standby. It allows no violation, no skip and no gap above 3 s. It then plants
one fault of each kind in the record, and requires the checker to report it.

## Origins in virtual time

```sh
FOGRELAY_ORIGIN_SCHEDULE_COUNT=1000 build/bin/origin_tests --gtest_filter='Seeds*'
```

Each seed runs three origins and two edge followers on a lossy, reordering network, through three
rounds of up to three overlapping faults: crashes with a kept, stale or empty disk and a clock up to
an hour off, pauses, partitions, full and slow disks, and loss of the input or of etcd. No sequence
number may repeat, no chunk may be published past its deadline, every received chunk must be on one
predecessor chain, and each origin must end each round with the last 60 s. All 1,000 seeds pass.
`make test` runs 20, and those that once failed.

## The whole system in `fogrelay bench`

`scenarios/server-faults.toml` fails a site, an edge, every scheduler and two origins in turn, under
3,000 players. [scenarios.md](scenarios.md) has its figures in both modes, and those of `oversold.toml`.

`tools/random_scenarios.py` ([bench.md](../../docs/bench.md#random-fault-scenarios)), at commit `6fa89b5`:

| Seeds | Pass | Rule | Scenarios | Cause |
|---|---|---|---|---|
| 0 to 5,999 | 5,996 | `skip_not_logged` | 2 | A player's only current edge has lost most of its egress, and TCP traffic fills the modelled link's queue, so no UDP status tells the player that the chunks exist. Seeds 1295 and 2857 |
| | | `skip_not_logged` | 1 | The stream stops before a new player's first keyframe, and the checker counts the last chunk as due. Seed 983 |
| | | Invalid run | 1 | The run ends before a restarted origin can be audited. Seed 1635 |
| 10,000 to 10,999, with long lossy paths | 987 | `skip_not_logged` | 6 | A player at 30% loss, or on TCP at 400 ms, releases nothing more before its session ends. Seeds 10097, 10223, 10371, 10381, 10883 and 10919 |
| | | `join_unanswered` | 6 | Handshakes take over 5 s at 30% loss, over TCP at 400 ms, or with most of 16 sites down. Seeds 10083, 10087, 10147, 10271, 10529 and 10579 |
| | | `no_edge_asked` | 1 | One chunk is skipped without a timely request to an edge, in a scenario with players at 30% loss; not traced. Seed 10539 |

No scenario breaks `integrity`, `order`, `durability`, `dead_assignment`, `hop_count` or `rate_cap`. The system
was corrected against these seeds, so they are not an independent test.
