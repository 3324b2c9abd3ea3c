# An edge that scales with its cores

## Problem

Under [match day's requests](match-day-load.md), the role's thread was at 78% before the first repair, and saturated at 119,000 repairs a second. A peak has 400,000.
The origin's chunks waited in the same socket, so feeds were up to 1.8 s late.

Outside the [results](#results), each figure is from one run of `fogrelay-load` for a full site with 70% browsers, on 16 cores of a busy 32-vCPU machine, with the
[sender alone](sender-alone.md#method) and a raised priority. The edge had six cores. Treat differences below 25% as noise.

## Roofline

| Work for one repair, 70% of them for browsers | µs | Can run on |
|---|---|---|
| Receive the datagram | 1.2 | Any thread |
| DTLS, SCTP and the channel's decryption | 2.2 | Any thread |
| Decide: access, budget, deadline order, egress limit | 1.0 | The role's thread |
| Tag, encrypt and send the stripe | 4.3 | Any thread |
| Acknowledge the SCTP message | 0.7 × 4 | Any thread |

The kernel alone needs 4.7 µs, so 600,000 requests cost at least 2.8 cores, and about 5.5 with their cryptography. Only a tenth of the work needs the edge's state.

## Options

| Option | Verdict |
|---|---|
| Several edges in one process, each with a share of the ledger and of the egress limit | Not built. A power cut does not hit the shares evenly, `rate_cap` would need leases of tokens between threads, and the simulator would no longer run the production code |
| Shards that answer repairs themselves, from a published copy of each session | Not built. A repair would overtake feeds, and a revocation would race with it. It is the next step: one thread ends at 500,000 to 700,000 a second |
| Shards for sockets, WebRTC, decryption and sending, around one thread that decides (**chosen**) | One pacer counts every byte, so `rate_cap` stays exact. The role has no lock, except in a table of channel keys |

A site that needs more than one such thread runs several edges.

## Design

- **Each sending thread reads one socket** of an `SO_REUSEPORT` group, and has its own WebRTC endpoint. A classic BPF program selects the socket by the source address. Packets
  of origins and other servers go to a further socket, which the role's thread reads first. Under overload a thread gives input as much time as sending.
- **`InputDecoder`** is the part of a role that threads may run. The edge's decrypts a packet. The replay window and the address are checked on the role's thread.
- **Shedding is cheapest before that thread.** Once its queue is 50 ms old, the shards drop handshakes, and at 200 ms repair requests. Renewals are never dropped there.
- **The role's thread lists replies,** as it lists stripes, and a sending thread encrypts them.
- **It helps to send only after its input.** While the threads are behind, each slice of players' stripes ends with the first batch that it had to send itself.
- **Feeds share send calls** while CPU time is the limit: a node gets all its queued stripes at once. A keyframe is about ten chunks on three tracks.

## What each step gained

| Step | Answered in the peak; in the cut | Worst feed p99, ms | Role's thread at 120,000 a second |
|---|---|---|---|
| Before, on four cores | 1.3%; 0.2% | 1,794 | 90% |
| Shards, and delayed acknowledgements | 86%; 84% | 84 | 70% |
| Prefetching | 99.98%; 98.5% | 51 | 58% |
| Replies on the threads, input before helping, shared feed calls, every direct recipient prefetched | 100%; 100% | 36 | 31 to 53% |

The steps within a row were not run separately. By the profile, replies were 8% of the role's thread, and the missing prefetch 4%. That thread's share includes its help with
sending, which is a fifth of it.

An edge answered each SCTP message of a browser at once, which was a second send call for each request. It now waits for up to 200 ms, as RFC 9260 allows, or until 600 bytes
are unacknowledged. By calculation that saves 37% of the acknowledgements at 3 requests a second, and 67% at 10. Fog nodes and schedulers still answer at once.

## Wrong guesses

- **The role's thread is short of instructions.** It waited for memory: a request touches a channel, a session and a queue entry, in about 18 cache lines.
- **The first prefetches did nothing.** GCC took functions that only prefetch for pure, and deleted their calls; `objdump` showed it. An empty `asm volatile` keeps them.
- **Direct stripes were already prefetched.** The call came after the loop's `continue`, so it missed most recipients.
- **The steering program sees every datagram.** It sees the first of a GRO buffer. A client's packet behind a server's reached the role without the WebRTC endpoint,
  which alone may write an introduction request. The loop now passes such packets to a shard.
- **The edge collapsed again at 520,000 a second.** It sent twice as many repairs as the clients counted. The scripted clients need 18 µs a request, and so 14 threads.
- **`chrt -r 1` is neutral.** With more threads than cores, its time slice of 100 ms stops the role's thread. The later runs used an autogroup of nice -20.

ThreadSanitizer, on the drivers, the channel server and the edge's egress, found no race in them in a small site with browsers, with and without half of its CPU time. Its one report was
from a `std::stop_token` in code that was not instrumented.

## Results

Three alternating rounds of `make bench` on an idle 32-vCPU AMD EPYC, each commit with its own load generator, and no wrong byte. The machine above is an Intel Xeon.

| Rounds 1, 2, 3 | `461ddedd` | `035885ab` |
|---|---|---|
| Match day on six cores: cores used | 4.23, 4.30, 4.30 | 4.63, 4.73, 4.73 |
| Answered before the peak, % | 99.96, 94.7, 98.0 | 100, 100, 100 |
| In the peak | 14, 15, 21 | 67, 58, 60 |
| In the cut | 10, 24, 25 | 73, 74, 78 |
| After the cut | 68, 59, 63 | 97.6, 99.2, 96.5 |
| Feed p99 before the peak, ms | 71, 266, 129 | 33, 35, 42 |
| In the worst phase | 1,925, 1,286, 1,286 | 79, 57, 76 |
| MiB | 145, 145, 139 | 178, 179, 175 |
| Twelve cores: most repairs answered a second | 182,000, 150,000, 112,000 | 613,000, 489,000, 480,000 |
| Answered at 700,000 offered, % | 2, 3, 0.4 | 50, 24, 33 |
| Worst feed p99 up to the highest step, ms | 1,917, 1,769, 1,884 | 57, 54, 51 |
| Half the CPU time: delivered, % | 39, 37, 53 | 73, 73, 73 |
| Feed p99, ms; recovery, s | 1,868 to 1,925; 5.7 or more | 96 to 125; 0.69, 0.65, 0.76 |
| Whole streams, times nginx with TLS | 2.55, 2.61, 2.72 | 2.66, 2.31, 2.58 |

**The peak misses its targets on this machine,** although it met them on the Xeon. The same steady load takes 4.1 to 4.4 cores here, against 2.0 to 3.3, and the role's thread is at 90 to 95% at
400,000 requests even with twelve cores. It was not profiled here. Moving cache lines between core complexes may be the cause. Shards that answer repairs themselves are therefore needed sooner than we estimated.

Beyond saturation the feeds stay whole, but the answered repairs fall, to 110,000 to 180,000 of 800,000. We do not know how much of that is the clients, whose 14 threads are nearly full there.
The simulator's costs are the Xeon's, so they overstate this machine's limit on six cores by about 60%.

[A later entry](edge-request-cost.md) found the cause, and meets these targets without such shards.

## What is left

- Every 250 ms, the renditions' survey and limits scan all sessions: 7 ms for 40,000.
- A new channel costs the role's thread 60 µs for its cookie, token and lease, and the key exchange of a viewer with a lease runs there too.
- Batches and receive buffers of the shards take memory: a full site with browsers has 145 to 180 MiB.
