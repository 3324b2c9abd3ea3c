# Match day on one machine, in real time

## Problem

At 8118b16e, `match-day.toml` in sockets mode collapsed on 32 cores on three of three seeds: swarm threads fell 10 s behind.
At bb1ba53 it had been 12 to 283 ms late at p99, against a limit of 10 ms. The profile was flat.

## Method

The short case is `match-day.toml` with 40 s, all joins in the first 15 s and `--scale 0.25`, on 7 threads of a virtual
machine with 8 EPYC (Genoa) vCPUs. Its host withheld CPU time in bursts, so that equal runs were anything from valid to
collapsed. Profiles are therefore compared per sample in libsodium, which is proportional to the verified chunks.

## What was tried

| Change | Result |
|---|---|
| None | 2,670 ms late at p99. The worst seconds came during the joins, at half the load; at full load it was 30 ms. The players' threads were 92% busy, and the fog nodes' 35%. |
| Transparent huge pages for the heap | The simulator took 48.0 instead of 58.8 CPU-seconds on a loaded machine (`--scale 0.1`, one run each). |
| A resident heap of 64 MiB per thread and 512 KiB per node, instead of 24 MiB and 192 KiB | The swarm uses about 280 KiB per node. With this and the next row, the worst lateness at 10 s fell from 720 to 6 ms. |
| Flat maps in the browser driver, its model and the checker's grants; one decode buffer per thread; prefetching the next packet; word-wise address comparison | With the rows above, 36% less CPU time per verified chunk, and half as much outside the cryptography and the erasure code. They were not measured apart. The simulator's report is identical, byte for byte, and its time fell by only 5% on a quieter machine. |
| A server does not wake for a datagram within its 1 ms step | Edges took 10.7 to 13.6 CPU-seconds, against 13.0 in the only comparable run before. No gain was shown. |
| A player runs ahead by up to its access delay, and handles its events in batches | Between 2% more and 9% less of the players' CPU time. We expected a third. Most cache misses are in the state of each source, which a batch does not reuse. |
| 18% of the threads for fog nodes, instead of 25% | That is one of 7, which was 75% busy, and runs collapsed. A late fog node lowers its capacity, which causes repairs. It is now 22%, and players' threads have a lower priority. |
| One core for each thread | None of three pinned runs collapsed, against 7 of 14 unpinned ones. The sample is small. |

The address comparison and the unrolled big-endian reads were in the short runs, but not in the full ones.

## Full size

One virtual machine with 32 EPYC (Milan) vCPUs ran these in turn. *Withheld* is the time for which its vCPUs waited for the host.

| Variant | Seed | Withheld | Lateness p99 | Carried | CPU time |
|---|---|---|---|---|---|
| Batches, not pinned | 2101 | 515 s | Collapsed at 82 s | 1,886 | |
| No batches, not pinned | 2101 | 245 s | Collapsed at 66 s | 28 | |
| Batches, pinned | 2101 | 313 s | 34.0 ms | 3,993 | 2,566 s |
| Batches, not pinned | 2102 | 32 s | 7.1 ms, valid | 3,986 | 2,514 s |

The valid run broke no promise and had no skip. Players took 1,940 s, fog nodes 345 s, edges 95 s and schedulers 36 s.

## What remains

Ed25519 (23%), SHA-256 and AES (9%) and the erasure code (8%) are now 40% of the CPU time, and the kernel is 12%. A table
for the origin's fixed public key should halve the first, but libsodium has no interface for it. Link-time optimization was not
tried, because it would lengthen the link of over 30 test programs.

A stall of a few hundred milliseconds can still end in a collapse. Late players request repairs, and each tick of a player
scans all its incomplete chunks, so a thread that is behind has more work.
