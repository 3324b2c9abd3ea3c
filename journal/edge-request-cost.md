# An edge that answers a peak of requests

## Problem

On six EPYC cores, [the sharded edge](edge-threads.md#results) answered 58 to 67% of the repairs in match day's peak of 400,000 a second. Feed p99 was 57 to 79 ms, and twelve
cores answered 480,000 to 613,000 a second. That machine had never been profiled, and the benchmark did not say where a request waited.

"EPYC" below is an idle 32-vCPU virtual machine, on which only the benchmark ran. "Xeon" is eight cores of a busy one, with 40% of a site. Equal runs differ by up to 15% in cores.

## Where the time goes

The site benchmarks now report, for each phase, the repairs' delays, the edge's kernel time, the clients' cores, and the feed delay up to the client's kernel. They also count drops.

| The peak on six EPYC cores, three rounds | `7025f2c6` | Now |
|---|---|---|
| Sending and receiving, in the kernel, cores | 3.5 to 3.6 | 3.5 to 3.6 |
| Computing, in user space | 2.0 to 2.1 | 2.3 to 2.4 |
| Waiting | 0.4 to 0.5 | 0.1 |
| The role's thread, with its help in sending | 0.98 to 0.99 | 1.00 |
| Answered, % | 61 to 76 | 100 |
| A repair's delay: median; p99, ms | 291 to 395; 430 to 557 | 42 to 58; 165 to 207 |
| A feed's delay: median; p99, ms | 19 to 22; 43 to 57 | 13 to 14; 27 to 31 |

A profile of `7025f2c6` on the Xeon, with two shards:

| Share of the samples | Kernel | libsodium | Other user space |
|---|---|---|---|
| The role's thread | 12% | 1.5% | 23% |
| The shards | 35% | 9% | 20% |

Send calls were 38% of all, and receive calls 6%. The shards' lookups of connections, streams and keys were about 12%, nearly all cache misses. On the role's thread a repair took
about 0.8 µs, and the renditions' two scans of all sessions 0.8% of the samples.

| Roofline, µs | Microbenchmark | Edge, EPYC |
|---|---|---|
| Receive a datagram | 1.2 | |
| Send a datagram by itself | 4.7 to 6.3 | About 5.5, from the kernel time and the calls of the mix |
| A further datagram in a send call | 0.35 | |
| A repair with a call of its own: both, and 1 of cryptography | 6.9 to 8.5 | 9.5, the slope from 60,000 to 620,000 a second on twelve cores |

A repair is thus within 1.4 times the roofline for one call each. The peak's 800,000 calls alone need over four cores, so only fewer calls can meet the target.

## Changes

| Change | Gain |
|---|---|
| 1. While CPU time is the limit, a player's queued repairs share one send call. It holds nothing back | None without 4 |
| 2. ChaCha20-Poly1305 from Intel's library, with AVX-512. For 16 and 76 bytes it takes 241 and 261 ns, libsodium 541 and 722, and Nettle 455 and 618 | About 0.6 µs a request, by calculation |
| 3. Connections and streams are prefetched for a batch, under one lock. The scan for direct stripes has no division and no unpredictable branch | With 2, at 400,000 on twelve cores: user time from 2.9 to 2.6 cores, in one run |
| 4. The role's thread sends nothing while input has waited for 2 ms, up to six times the queue's limits. A woken thread wakes the next one | With 1: from 51 and 66% answered in the peak to 100% twice. On twelve cores, with 7: from 546,000 to 786,000 a second |
| 5. A delayed SCTP acknowledgement follows the browser's next stripe or reply, as the last segment of its GSO buffer | At 120,000 a second: from 4.26 and 3.93 cores to 3.41 and 3.68. At 800,000 on twelve cores it was worse in its one run: 89% answered against 99% |
| 6. Eight queued batches per thread instead of 16 | The peak's median feed delay from 18 to 13.5 ms. Its median repair delay rose from 30 and 51 ms to 42 to 58. These runs did not alternate |
| 7. The load generator uses the driver's record layer and GCM after the handshake, and caches parity | `7025f2c6` itself answers 562,000 to 619,000 a second under it, against 480,000 to 613,000 before |

Change 1 regulates itself: a backlog of 100 ms halves the calls at ten requests a second. The simulator runs it too, but only for an edge with a core count.
Thirty random schedules and `match-day.toml` at a tenth gave the same results as before. `match-day-real-servers.toml` at a quarter skipped 707 chunks instead of 872 with seed 701, and 2,574 instead
of 1,534 with seed 702. Both versions broke promises there.

## Wrong guesses

- **The backlog is in the egress queue.** Changes 1 to 3 answered 51 and 66% of the peak, and `7025f2c6` 56 and 84%. The repairs' median delay of 270 to 570 ms pointed to the
  queue before the role's thread, where requests are shed after 200 ms. That thread helped to send whenever the others were behind, so its input waited.
- **Shards must answer repairs themselves.** They still do not. Without its help in sending, the role's thread decides 700,000 requests a second.
- **Scans of all sessions delay the feeds.** They take about 8 ms in 250, and stay. The batches in the sending threads' queue were 20 ms of work, and not the 5 ms of their comment.
- **The clients' queues cause the feeds' tail.** On six cores they add about 1 ms at p99.

## Results

Three alternating rounds on the EPYC, both commits under the new load generator, and no wrong byte:

```sh
benchmarks/run_benchmarks.py site_match_day_sender_only site_requests_sender_only --program-directory BUILD/bin
```

| Rounds 1, 2, 3 | `7025f2c6` | Now | Target |
|---|---|---|---|
| Match day on six cores: answered in the worst phase, % | 67, 61, 76 | 100, 100, 100 | 99.9 |
| Feed p99 in the worst phase, ms | 46, 57, 51 | 39, 31, 29 | 50 |
| Cores, the mean over all phases | 4.57, 4.63, 4.39 | 4.32, 4.13, 4.37 | 6 |
| MiB | 173, 176, 172 | 144, 143, 144 | |
| Twelve cores: most repairs answered a second | 562,000, 617,000, 619,000 | 716,000, 721,000, 780,000 | 600,000 |
| Answered at 700,000 offered, % | 75, 87, 83 | 97, 100, 100 | |

These have one run each, from before change 6, unless they show more:

| | `7025f2c6` | Now |
|---|---|---|
| Six cores: the highest step that was answered in full; most answered | 183,000; 229,000 | 401,000; 471,000 |
| Their feed p99 at 800,000 offered, ms | 150 | **258** |
| Match day with half the CPU time: delivered, % | 73 | 78; with change 6, 71 and **44.5** |
| Feed p99, ms | 114 | **173**; **241** and **782** |
| Recovery, s | 0.7 | 0.3; 0.8 and **3.7** |
| 16 Gbps without repairs, with half the CPU time: delivered, % | 35 | 31 |
| 16 Gbps on four cores: cores | 2.96 | 2.82 |
| Whole streams, viewers per core: native; browsers | 4,450; 1,835 | 4,322; 1,551 |
| The same for browsers on the Xeon, alternating | 2,738, 2,817 | 2,817, 2,819 |
| 4,500 browser joins a second: answer p99, ms | 29 | 73 |

## What stands in the way

- **Send calls.** The kernel has 60% of the peak's six cores, and the delay of repairs is what buys the shared calls. At 500,000 a second only 74% were answered. Next are
  [AF_XDP](site-cores.md#af_xdp), which needs privileges, and fewer requests.
- **On twelve cores, the role's thread and the clients.** At 790,000 a second that thread is at 0.99, the edge at 11.1 of 12 cores, and the clients at 14.5 of 16.
- **Far beyond saturation, feeds are later than before.** That is an [open bug](bugs/edge-with-half-its-cpu-time.md).
- **Updates and hellos** gained only from changes 2, 3 and 5. Their cost on the role's thread is unchanged.
