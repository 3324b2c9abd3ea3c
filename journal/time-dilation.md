# A million viewers at the full bitrate

## Problem

The largest runs used `--bitrate-scale 0.1`, which distorts chunks, slow lines and control traffic: it showed stalls that the full bitrate does not have. At the full
bitrate a sockets run cost 5.7 ms of CPU time per viewer-second, so 1.2 million viewers would need 7,000 cores in real time.

## The clock

| Option | Why not, or why |
|---|---|
| Divide `get_monotonic_time` by K | The first prototype. It puts a global into the production event loop |
| A fixed K in the harness alone | Valid at K = 3 with 2,000 viewers; the prototype collapsed at K = 2. K must suit the slowest machine at its busiest moment, and machines differ by a factor of 2 |
| The simulator's windows between hosts | Deterministic, but no real sockets, and a barrier for each 2.5 ms |
| Host 0 owns the clock, and holds it at most 6 ms ahead of the slowest shard | Chosen. K is then only a lower bound, and a wrong guess costs time and not the run |

Hosts that each integrated their own clock would keep a lasting offset after a hold, so host 0 broadcasts its time every 0.2 ms of the run, and the others answer with their progress.
The gateway holds the clock while it has a backlog. A queue in the network delays the answers, and so slows the clock too.

`match-day.toml` shortened to 40 s, with 2,000 viewers, seed 1, one run each on a busy machine:

| Mode | Carried | p50, p99 delay, ms | Lateness p99 | CPU ms per viewer-second: swarm; all |
|---|---|---|---|---|
| Simulator, at 4d55b242 | 1,997 | 286, 709 | | 3.6 |
| The prototype, K = 5, no sharing, at 4d55b242 | 1,997 | 285, 707 | 5.3 ms | 5.7 |
| Fixed K = 3, shared chunks | 1,998 | 285, 713 | 4.2 ms | 2.9; 3.5 |
| Held clock, K = 1.5, three hosts on loopback | 1,997 | 291, 718 | 6.0 ms | 2.8; 3.3 |

The first two rows are from other cores, so the gain of sharing by itself is that of the prototype: 5.7 to 4.3 ms. The rest of the profile is flat. `memcmp` has 5%, and no other function 2.5%.

## Servers' CPU time

Dilation alone would make each server K times faster. A server with a core count already pays the costs of the [real program](server-cpu-model.md). Any other now waits, in the run's time, for the CPU time
that its thread has taken, which is what it would do at K = 1. Charging both would count the work twice. The measured time includes the link model and the recorder, so a full site needs the model.

## Shared chunks

A thread keeps the first copy of each stripe. A player shares it only if its own bytes are equal, and takes the thread's verified chunk only if all its stripes equal that chunk's encoding and
it trusts the same key. Everything else is decoded in full, and the checker still compares every played byte. Sharing would hide a bug of the decoder for one combination of stripes, so one player in 64 shares nothing.
Runs without dilation share nothing either.

## Not done: building only a host's part of the world

A host is ready for `million.toml` after 2.2 s, and the plan takes 420 MB of its 32 GB. At 13.2 million nodes that was 29 s and 3.4 GiB. A recorder needs the role, site and ISP of any peer, and the
outages of any fog node, so only remote players could be dropped, and a check that read one would then see no fault. That risk is not worth 1% of the memory.

## The run of 1.2 million

The [result and the command](million-viewers.md#the-run) have their own entry. These were the preparations and estimates, of which the dilation and the cost proved too low.

With `--time-dilation 8 --threads 9 --gateway`, the scenario ran at a small scale on loopback hosts, first at e584d995 and otherwise near cbcf81e0:

| Run | Result |
|---|---|
| `--scale 0.002`, 3 hosts, the options above, no core counts | Valid, in exactly 576 s. Against the simulator: 2,088 and 2,076 of 2,400 carried, 2,696 and 2,674 skips, and a p99 of 1,679 and 1,745 ms. With 8 fog nodes per site, both break `timeliness` in the cut |
| `--scale 0.007`, 2 hosts, K = 2, no core counts | Valid; 8,339 of 8,400 carried, and 97.0% without a skip. It took 293 s, so the clock was held for half of the time. The swarm took 2.7 ms per viewer-second and 260 KB per home. It broke `fog_stripe_revoked`, as the simulator does from 7 s on |
| `--scale 0.005`, 4 hosts, K = 2 | Valid, but the servers collapse, also in the simulator. With 0.5% of a site's cores each operation takes 200 times as long, so this says nothing about full sites |

| Estimate for the full size | |
|---|---|
| CPU time | 61 million viewer-seconds at 3.3 ms: 56 core-hours |
| Effective K | 16 at the peak if all 256 cores were busy; about 24 at the 64% of the small run. K = 8 lets the warm-up and the first joins run faster than that |
| Duration and cores held | 22 minutes and 95 core-hours. Twice that if one host has half the speed, and more if 5,000 players per thread miss the cache more than 1,400 did |
| Memory per host | 11 GB for the homes, and up to 15 GB with an uneven placement and the servers |
| Between hosts | 25 TB in all, of which 40% crossed hosts with the small pools. At 20% each host sends 120 MB/s, and a slower network sets the pace |
| Records | 3 GB, and ten times that if the system collapses. The merge needs about 12 GB and a minute. Both [have since shrunk](large-run-limits.md#the-merge) |
