# From 8 machines to 300

## Problem

`national.toml` at a tenth of the bitrate is 50 million packets per second. The test machines reach
each other through a user-space tunnel that costs CPU time per packet. The target was 150 machines
of 8 cores.

## Placement

A pool's homes share the machine of their scheduler, which keeps 93% of the bytes local. Edges are
ranked independently of schedulers, so all edge traffic crosses machines, from every host to every
other. Two ways to avoid that were rejected, because they would measure another system:
`pool_policy = regional` with one region per host, and choosing player seeds whose edge is local.

## Steps

| Run | Result | What was learned |
|---|---|---|
| 8 machines of 8 cores, 2 sites each, 1 fog thread of 7 | Collapse at 21 s, 61% skipped, 45% of the bytes between machines | The first guess was the tunnel, and the second a bug of the roles at 16 sites. The simulator passed the same scenario. Per-second metrics showed only 15,000 packets per second and host in the tunnel before the collapse, but swarm threads 40 to 120 ms late. |
| The same with 2 fog threads of 8 | Passed the surge; collapse at 70 s with 6,800 players per machine | As pools filled, lending and direct stripes added traffic between machines, and one machine ran out of CPU first. |
| 8 machines of 6 cores, 1 site each | Passed, 60% CPU | 667 offered players per core instead of 1,000. The full size then needs 300 machines. |
| 32 machines; 32 with one destroyed | Passed | |
| 300 machines | Collapse at about 75 s, when the system filled | The tunnel's process was at 95 to 100% of a core nearly everywhere, while swarms were mostly on time. With 32 machines it carried 26,000 packets per second and host at 60%; with 299 peers it has little to batch. |
| 300 machines with `--gateway` | Passed: 1,081,428 carried, no skip | The tunnel's process fell to 29% on host 0, and the gateway took 14%. |

## The repeat at 6fa89b5

Site selection and admission had changed, and edges now exchange overload observations, which had been
tested with at most 16 edges. So we repeated the largest run once, after a rehearsal on 8 machines.

| Figure | First runs | At 6fa89b5 |
|---|---|---|
| 8 machines: carried; worst 5 s p99 | 28,839; 1,429 ms | 28,838; 1,437 ms |
| 300 machines: carried; worst 5 s p99 | 1,081,428; 1,542 ms | 1,080,646; 1,478 ms |
| 300 machines: skips | 0 | 26 |
| 300 machines: CPU time per carried viewer; lateness p99 | 90 ms; 15 ms | 93 ms; 18 ms |

The repeat carried 782 fewer (0.07%) and is no longer free of skips. These are single runs on different
machines, so they cannot separate the code from the machines. All 26 skipped chunks are from 117 to 133 s,
inside the cut, and edges refused 670 direct stripes, against none on 8 machines. The skips are on 20 hosts.
The host with the most, 5, ran up to 238 ms late, but the others had one or two each, so one slow swarm
does not explain them directly; a slow edge on that host still could. The other candidate is that a cut
of whole sites' fog exhausts some edges' reserve. The run had no `--metrics`, which would have shown which edges refused.

Until the launch, each host sent one datagram per 5 s to its gateway peers, because the tunnel delays the
first packet on an idle link. The records were 643 MB, or 116 MB with `gzip -1`, and reached one host in 3 s.

The 32-machine runs, the full-size site and the control plane were not repeated.

## The gateway

Each pair of 300 hosts exchanges about 80 packets per second, so bundling by destination would have
to hold packets for 50 ms to join four. On an 18 by 17 grid a host has 33 peers, and each link
carries about 1,500 records per second; 5 ms then joins seven. Bytes double, which was not the limit.
It is off by default because it adds delay and makes hosts depend on each other.

## What the collapses say about the system

The trigger was always the harness, but the system amplified it. A late fog thread looks like a
queue on the uplink. In the first run the fog nodes cut their summed upload limit from 23.0 to 3.5
Gbps within 5 s; players moved to the edges, the added load kept everything late, and 125 s later
fog nodes were still sending a fraction of their capacity. A delay spike across a whole access
network could do the same in production. No scenario event models that yet.

## Control plane

Real players without a stream would spend the run on repairs, and 8 million of them would not fit
the machines, so `--payloads-off` uses a probe. The run meets its targets but is formally invalid,
because the gateways alone exceed the 10 ms limit on lateness. It was not repeated without them.
