# Making the data plane fast

`docs/performance.md` has the method and the current figures. Unless marked as shared, each figure
here is from an idle 32-vCPU machine, and from one run unless several are given. Each session of runs
had a fresh virtual machine, so compare within a row group, not across.

## One site needs several cores

**Problem.** A site sends 16 Gbps in buffers of one or two datagrams. One thread carries an eighth of
that at 0.64 to 0.86 of a core. `perf` showed 80% of an edge's time in the kernel's send path.

**Not built: N edge state machines behind `SO_REUSEPORT`.** Each would have 1/N of the cap and of
the reserve, its own deadline order, its own origin channel and its own headroom reports, all behind
one address. The reserve works because it is pooled, so splitting it costs viewers.

**Chosen: one state machine, and threads that only make the send calls** (`ParallelSender`).

| Step | Delivered, of 15.7 Gbps | Cores | Feed p99 in the storm |
|---|---|---|---|
| A queue per thread, by hash of the destination; payloads copied once per batch | 69%, 54% | 5.3, 4.7 | 237, 293 ms |
| Payloads shared between batches, not copied | 35% | 3.5 | 240 ms |
| + dense arrays in the edge, for a tree of peers and a heap block per peer | 72%, 67% | 5.8, 5.5 | 51, 141 ms |
| + one queue for all threads; the edge's thread sends when it is full | 100%, 100% | 7.4, 7.3 | 23, 24 ms |

- The first guess was that the threads would be the limit. The edge's own thread was: 36% of it went
  to cache misses in the tree and the heap blocks, and 16% to copying into memory that another core
  had just read. Sharing payloads removed that copy from the profile, but no run shows a gain from it
  alone; an overloaded edge's throughput varies too much.
- With a queue per thread, the edge blocked on one full queue while other threads slept: 5.8 of 8
  cores were busy. The shared queue gives up the order per destination, which the protocol never
  relied on, and is less code.
- Threads cost efficiency on whole streams: 2,500 to 2,800 viewers per core with three, against 4,200
  to 4,350 with one. The guess was that a batch of 128 datagrams, only six players, wakes a thread
  for too little work. Batches of 64 destinations gave 2,994, 3,457 and 3,374 against 3,012, 3,555 and
  3,285 (shared machine, alternating), so that was wrong and is reverted. The default uses threads
  only from a cap of 4.4 Gbps.
- A send buffer of 90 KB instead of 256 KB, to stay in cache: 4,160 against 4,309 and 4,354. No gain.

The origin's `FanOutPool` is fork and join, which suits one burst per chunk. An edge also answers
32,000 control messages a second, during which those threads would be idle, so it was not used here.

The gain over the baseline on whole streams, about 2x, is most likely one line: `std::ranges::copy`
copied payloads byte by byte (see `origin-fan-out.md`). It was not measured alone on the edge.

## The fog node misses its CPU target

| Variant | % of a core |
|---|---|
| Default | 3.36, 3.42 |
| Read the socket only at the next pacing timeout | 3.21, 3.44 |
| That, and pacing batches of 6.8 ms instead of 4.8 ms | 3.44, 3.42 |
| nginx-rtmp, another session | 1.02 |

The guess was that wake-ups dominate. They do not: the profile is flat over the UDP send path, at
about the same cost per call as nginx's TCP writes, and the node makes 2.4 times as many calls. Both
variants were dropped. Only fewer packets help: two datagrams per stripe give 2.3%, and double the
chunk time. Parity with nginx would need chunks of over 200 ms. Delay is the second goal of the
system and 3.7% of a core is not a burden, so the default stays.

The target came from a measurement of nginx-rtmp at 2.7% with other clients. With receivers that
poll, as ours do, nginx needs 0.9%. Comparing with the 2.7% would have looked far better, and would
have been unfair.

## The player: wake-ups

The first benchmark showed 1.09%, because its fog nodes all sent at once. Full nodes spread their
subscribers over the chunk interval; with that modelled, the player needs 1.89 and 1.66%. Reading the
socket only at its 10 ms tick (`max_receive_delay_ms`) gives 1.01 and 1.10%, and adds up to 10 ms to
every chunk. The viewer sees delay and not 0.7% of a core, so it is off by default.

## The scheduler

| Change | Before | After |
|---|---|---|
| Reserve the channel table (and 5,100 joins/s for 5,500, so not this change alone) | p99 32 ms | 6.2 ms |
| Flat hash tables for the receipts' lookups, which were 30% of a profile on a shared machine | 18% of a core without joins | 20%; reverted |
| Shed viewers' key exchanges after a 10 ms socket backlog, and hellos after 30 ms | At 20,000 joins/s: 88% of heartbeats answered, p99 276 ms; 8,552 joins/s at p99 473 ms | 100%, p99 8 ms; 5,893 joins/s at p99 12 ms |

The fixed limit of 8,000 handshakes a second could not protect heartbeats: at 120 µs each that is a
whole core on this machine, and would be three on a slower one. The socket buffer overflowed, and the
kernel drops without regard to type. The backlog is the signal that holds on any hardware.

## Mistakes in the benchmark

- wrk needed more than 8 s for 4,000 TLS handshakes, so a fixed warm-up measured 0.5 viewers per
  core. The warm-up now waits for bytes.
- A pool of 400 nodes ran out of slots at 5,100 joins/s and completed 436, which looked like a
  tenfold cost per join. The small pool now has the same number of slots.
