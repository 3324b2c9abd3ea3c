# A site in browsers, on few cores

**Problem.** A site with 70% browsers never filled: 14,000 to 17,500 of 44,000 clients were served after 57 s. A native
site needed 4.6 cores for 16 Gbps, against a target of 3.5.

Outside the [results](#results), each figure is from 12 pinned cores of a 32-vCPU virtual machine at a load of 30 to 90, with the
[sender alone](sender-alone.md#method), and from one run unless several are given. Treat differences below 25% as noise.

## Rooflines

A chunk lasts 54.5 ms, so a site makes 4,000 + 40,000 transfers 18.3 times a second, with 1.43 million datagrams. It also
answers 32,000 control messages a second. 28,000 browsers add 17,000 consent checks and reports.

| Work | Unit cost, from microbenchmarks | Cores |
|---|---|---|
| A send call per player and chunk | About 5 µs a call, and 0.35 µs a datagram | 4.5 |
| The same with 2, 4 or 6 chunks in a call | | 2.7, 1.8, 1.5 |
| Every datagram through AF_XDP in copy mode | 1.9 to 2.3 µs | 2.7 to 3.3 |
| Control messages: receive, open, decide, seal, send | 1.2 + 3 + 5 µs | 0.3 |
| 1,500 joins a second: the channel's two scalar multiplications | 110 µs | 0.17 |

Only fewer calls can reach the target with room to spare.

## Why the site did not fill

The earlier note that `top` showed the edge's thread at 100% was misleading: `top -H -p` printed the whole process in that
row. `/proc/PID/task/*/schedstat` showed 63% with only 3,000 clients, and 92% at half of a half-sized site.

| On the edge's thread | Share | Change |
|---|---|---|
| Joins, 1,500 a second: key exchanges, DTLS flights, a wake-up for each packet | 64% of a core | An input thread, and a thread for key exchanges |
| Per player and chunk: a list of pending chunks that moved to the heap at the first backlog, the channel, and two copies of a 64-byte transfer | 22% of its samples | One dense array of masks per chunk, prefetching, and transfers of 16 bytes |
| One mutex around the table of SRTP streams | 7% | 64 shards |
| Session records and feeds in node-based containers | 11%, measured later | Flat tables |

Once the socket had a backlog of 10 ms, the edge dropped every handshake packet, also those of handshakes that it had
already paid for. Browsers repeated them every 50 ms, which kept the backlog. It now drops only hellos. The load generator
was saturated too, by 4,000 sockets and a scan of all timers.

## Several chunks in one send call

| Design | Result |
|---|---|
| Give 5% of the players whole streams, instead of one stripe to 95% | Not built. A power cut still leaves 36,000 single stripes, so the calls after the storm fall only from 44,000 to about 40,000 per chunk |
| When a backlog exists anyway, take a player's later chunks along | Built first, since it adds no delay. On three cores the site stopped at 27,148 clients: the edge rightly admits nobody while it has a backlog |
| Hold small grants back, and serve another nth of the players with each chunk (**chosen**) | 16 Gbps on 2.61, 2.59 and 2.57 of four cores. Players' p99 is 293 to 332 ms, and feeds' 23 to 25 ms |

`CoalescingController` raises n, up to 6, while sending is limited by CPU time for over 75% of a sample, and lowers it
after 5 s with room. An edge with spare cores thus keeps the lowest delay, and there is no setting. Feeds, repairs, grants
of over seven stripes and the paced stripes of slow lines are never held. Held stripes do not count as a backlog.

The simulator has no CPU time, so we forced n there to see what real players do. Their arrival tracker learns the gaps.
At a quarter scale, with no violation:

| Carried; p99 delay, ms; the edges' share of the bytes | n = 1 | n = 3 | n = 6 |
|---|---|---|---|
| `final` | 904; 327; 4.88% | 904; 328; 4.90% | 904; 389; 4.90% |
| `match-day` | 999; 695; 6.59% | 999; 688; 6.51% | 999; 690; 6.68% |
| `transients` | 444; 851; 6.07% | 444; 845; 6.07% | 444; 849; 6.04% |

Segmentation offload needs datagrams of equal size, so a chunk that is not full ends a buffer. The test stream has few.

## AF_XDP

[`af-xdp.patch`](af-xdp.patch), on `45c1c35c`, gives each sending thread a send-only AF_XDP socket in copy mode, for
buffers of up to `xdp_max_segment_count` datagrams. It computes the checksums itself. Three alternating rounds:

| Cores | Before all changes | Sockets | AF_XDP |
|---|---|---|---|
| A quarter of a site, n = 1; AF_XDP for every datagram | 1.87, 1.71, 1.88 | 1.87, 1.88, 1.73 | 1.70, 1.22, 1.63 |
| A whole site on four cores; AF_XDP for single datagrams | | 2.61, 2.59, 2.57 | 2.34, 2.29, 2.32 |

It gains about 10% and costs 4 MiB. It also needs `CAP_NET_RAW`, the gateway's MAC address and a device queue for each
thread, and it bypasses the firewall and the qdisc, so it stays a patch. A network card with zero-copy may gain more. The
first row also shows that the other changes move work between threads, and save nothing measurable by themselves.
`IP_PMTUDISC_DO` on the sending threads' sockets removed `__ip_select_ident`, 5.6% of the profile.

## The input thread and deferred key exchanges

`InputThread` reads the socket every 0.5 ms and runs the WebRTC endpoint. The endpoint's own replies and their
reservations travel with the plaintext to the edge's thread, so one pacer still counts every byte. Sharding the edge was
not needed.

Beyond 100 a second, `ChannelServer` hands a new viewer's key exchange to a thread of the lowest priority, and the driver
then delivers the same datagram again. Fog nodes and viewers with a lease are never deferred. While the edge lacks CPU
time at n = 6, it drops the surplus joins instead.

With coalescing and the dense arrays alone, the site with browsers reached 36,099 clients. With the input thread it
filled, in 51 and 36 s for a schedule of 36 s, and then took 2.7 and 3.4 cores. That schedule is 1,500 joins a second for
two thirds of the players and 750 for the rest; it had been 1,500 for all.
Early in the surge the edge's thread fell from 55% of a core with 1,600 players to 39% with 3,500, and the input thread took
20%. The deferred key exchanges were not measured by themselves; they were a quarter of that thread's time for joins.

ThreadSanitizer found no race in a kickoff and in a small site with browsers. Chromium played through the input thread in
the tests of the web player. Huge pages for the heap gained nothing: 2.61 cores against 2.65.

## AES-GCM

AES-GCM was 47% of an edge's time for whole streams to browsers. Intel's library takes 149 ns for a packet, against 491,
and 150 ns to expand a key. A connection therefore keeps only its 16-byte key, and each thread one expanded key. One core
went from 1,565 to 1,866 browsers. Debian's build of the library crashes on QEMU's default CPU, which has no AES
instructions, so Nettle serves there and on other architectures.

## Half the CPU time

`fogrelay-load half_cpu` measures what the site uses, and then allows half of that, by affinity and by a pause in every
10 ms. The first runs delivered 8 to 22%.

- Shedding load was itself the load. One call of `shed_load` sorted with a costly key, scanned every job for every
  player, and sent 30,000 statuses: 300 ms on a starved thread. The capacity estimate fell with each call.
- A time slice of 2 ms counted from the start of the loop's iteration. After a long read it held one batch, so input
  starved the sending. Sending now gets as much time as the other work has just had, up to 6 ms.
- With longer slices the pacer's burst ended first, so the edge no longer saw that CPU time was its limit, and n stayed 1.

What remains is the fixed cost. Control messages and feeds take most of a core whatever is granted, and refused players
ask more often. A site that already coalesces six chunks has little left at half of its CPU time. The capacity estimate is
in bytes, and a byte of a feed costs six times as much as a coalesced one, so it then settles near the feeds' rate.

## Memory

Of a native site's 75 MiB, sessions and channels took 35, code 18 and the heap 14. Smaller channels, session records and
queue entries saved about 8 MiB, and the further threads and longer queues took about 4 back. 52 MiB needs a session of about 200
bytes instead of 530: two reservations, two token buckets and a dozen times. That was not attempted. A browser adds about
0.7 KiB.

## Results

Three alternating rounds of 4 s a case on a fresh 32-vCPU machine, both commits under the new load generator, with no wrong
byte. The host was not quiet: the vCPUs waited 0, 0 and 172 s in the rounds of `bb1ba53`, and 14, 1,019 and 391 s in those
of `36b7ef1`. F means that the case timed out before every client was served.

| Rounds 1, 2, 3 | `bb1ba53` | `36b7ef1` |
|---|---|---|
| nginx with TLS, the better client, viewers per core | | 1,359, 1,785, 1,593 |
| Native whole streams; * needed three threads | 4,093, 2,703*, 3,953 | 3,431*, 4,935, 3,357*: 2.52, 2.76, 2.11 times nginx |
| Whole streams to browsers | 1,297, F, 1,101 | 1,952, 2,393, 1,767: 1.44, 1.34, 1.11 times |
| Handshakes per core-second, 3,000 offered | 127, 136, 122 | 4,297, 4,453, 3,809 |
| 16 Gbps on eight cores: cores used | 5.83, 6.41, F | 5.89, 5.56, 5.55 |
| The same: players' p99, ms; MiB | 45, 112; 81, 83 | 51, 46, 46; 75, 76, 75 |
| 16 Gbps on four cores: cores used | | 2.90, F (42,585 of 44,000), 2.66 |
| The same: players' p99, ms; feeds' p99; MiB | | 258, 324; 16, 28; 72, 72 |
| 70% browsers on five cores: cores used | | 3.85, F (36,358), 3.74 |
| The same: answer p99, ms; players' p99; MiB | | 614, 606; 216, 217; 92, 92 |
| 32 Gbps on eight cores: cores used | | 5.19 (123 MiB), F (37,715 of 88,000), F (77,813) |
| 1,500 browser joins a second: answer p99, ms; viewers' p99 | | 20, 23, 22; 13, 15, 15 |
| 4,500 a second: completed; answer p99; viewers' p99 | | 4,492, 4,496, 4,476; 76, 110, 100; 19, 23, 20 |
| Half the CPU time, from eight cores: cores before; delivered; feeds' p99, ms; recovery, s | | 6.0; 100%; 118; 0. F. 2.9; 13%; 1,229; 6 or more |
| The same from four cores | | 3.0; 19%; 586; 3.6. F. 2.8; 21%; 651; 3.5 |
| Fog node, % of a core | 3.8, 3.3, 4.1 | 4.5, 4.2, 5.0 |
| The same with browsers, over native | 1.53, 1.42, 1.29 | 1.41, 1.20, 1.23 |
| Scheduler: joins a second of 5,100; p99, ms; MiB | | 4,862, 5,044, 5,052; 7.6, 6.8, 6.0; 52, 53, 53 |

No completed site or kickoff had a late stripe. On eight cores the edge did not coalesce, and costs what it did before.

## What is left

- **Filling a site on a contended host.** Native clients join at 4,000 a second here. When the host takes CPU time away,
  the site can stall for longer than the 30 s that the case allows, as `bb1ba53` does too. In local runs beside a test
  suite, the capacity estimate stayed near the feeds' rate, and waiting clients kept the edge's thread busy.
- **Half the CPU time.** With about 1.5 cores the edge delivers a fifth. Lowering the sending threads' priority by 10 gave
  80%, 100% and 24% on 1.8, 2.0 and 1.3 cores, against 23%, 22% and 50% on 1.9, 1.7 and 1.6. It was not kept: the runs were
  noisy, and other programs would then starve those threads. Chunks from the origin also wait behind all other input.
- **The fog node** took 19 to 26% more CPU time than `bb1ba53` in each round. The cause is unknown, and may be the host.
