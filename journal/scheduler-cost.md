# The scheduler's memory and CPU time

## Problem

In `benchmarks/run_benchmarks.py scheduler`, the peak resident memory had grown from 34 MiB at `c33aedb` to between 65 and
70 MiB. One run also needed 0.99 of a core for 4,600 joins a second, where `bb1ba53` had needed 0.80 for 5,076.

The benchmark has 4,000 fog nodes, 40,000 players that report, and 25,500 joins, so it ends with 69,500 channels.

## Memory

heaptrack and `pmap` gave this division of 66.7 MiB at `5f17f50`. The savings of the single changes are calculated from
the sizes of the structures.

| Part | Before, MiB | Change | Saving, MiB |
|---|---|---|---|
| Channels, of 296 bytes | 19.6 | The position of a credential's reassembly is in a separate table, and there is less padding | 1.6 |
| Mapped program and libraries, with their relocations | 16 | None | |
| Disclosed nodes, 22 for each account | 10 | An entry has 4 bytes instead of 12: the index of the node's channel, and an age in minutes | 4.3 |
| Three token buckets for each channel | 6.4 | `FixedTokenBucket` stores only the time at which it is full, in 8 bytes instead of 32 | 4.8 |
| The tables from connection ids and addresses to channels | 4.4 | `IndexSet` stores 4-byte indices, and reads the keys from the channels | 3.4 |
| The pool, reputations and buffers | 10 | A smaller reputation record | 0.4 |

Two consecutive runs on a busy machine, which both completed about 4,200 joins a second, measured 64.4 MiB before and
52.8 MiB after. **The target of 34 MiB is missed.** The mapped files and the 112 bytes of keys for each channel alone take
23 MiB. These options remain, and none seemed worth its cost on a server that has 40,000 players:

| Option | Saving, MiB | Cost |
|---|---|---|
| A separate, small program for the scheduler | About 10, all of it shared with the edge on the same machine | One more program to package |
| Keeping `ChannelKeys::secret` and `tag_key` only for fog nodes | 3.2 | The edge needs both, so the roles would need different channel types |
| Storing `StreamAccess` behind a pointer | 1.1 | An allocation for each restricted viewer |

## CPU time

We could measure neither a regression nor a gain. In alternating runs on a busy machine, `bb1ba53` itself ranged from 0.83 of a core at 4,998 joins
a second to 0.98 at 2,922. `5f17f50` needed 0.84 at 5,080 when that machine was quieter.

A machine of 8 cores cannot generate the full load, so these runs offer 1,500 joins a second. They are three alternating
rounds.

| Version | Cores without joins | Microseconds for each join |
|---|---|---|
| `bb1ba53` | 0.145, 0.130, 0.133 | 203, 192, 195 |
| Now | 0.144, 0.138, 0.148 | 182, 217, 256 |
| Now, with at most one read in a millisecond | 0.130, 0.129, 0.121 | 200, 184, 221 |

Half of the time is the kernel's, for waking up and for sending on loopback. Key exchanges take 11%. Reports took 18%,
almost all of it in cache misses: each of a report's 20 sources read two hash tables and the node's entry in the pool.

- **Wrong guess:** prefetching those entries in a separate loop left reports at 15%.
- A reputation record now has a copy of the node's subscriber count, which the sweep refreshes every second, so a source
  costs one lookup. The runs above cannot resolve its gain.
- Reading the socket at most once a millisecond saves about 0.01 of a core, and delays each answer by up to that
  millisecond. We did not keep it. It is in [min-read-interval.patch](min-read-interval.patch), against `820b58e`.
