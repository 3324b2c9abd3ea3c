# The player's CPU time

**Decision.** While no chunk is incomplete, the player defers its tick, and the next chunk's first
stripe runs it.

## Problem

`libfogrelay` must use at most 1% of a core at 4 Mbps. It used 1.47 to 1.67%
(`tests/e2e/measure_library.py`, three runs).

The guess was cryptography and erasure decoding. `perf` showed 11% in libsodium, 9% in OpenSSL, 2% in
ISA-L, and 49% in the kernel, led by task switches. `strace -c` counted 124 `ppoll` calls a second, of
which 30 found a packet. The rest were the 10 ms repair tick, with nothing to repair.

## Options

Players side by side on one cluster, 15 s, one run each, on a virtual machine with a load average of
22 to 27 on 32 cores:

| Variant | % of a core | Context switches per second |
|---|---|---|
| 6 ticks per chunk, at least 10 ms apart | 1.60 | 178 |
| 2 ticks per chunk | 1.20 | 110 |
| 1 tick per chunk | 1.04 | 91 |
| 6 ticks per chunk, second cluster | 1.63 | 223 |
| 6 ticks, deferred while no chunk is incomplete | 1.01 | 133 |

Fewer ticks would delay every repair. Deferring does not: `fogrelay bench scenarios/final.toml --mode
sim --scale 0.15 --seed 5` carried 540 viewers with no skip and a p99 of 297 ms both with and without
it (worst window 313 against 311 ms).

## What remains

A wake-up costs about 60 µs here. On loopback, the 20 stripes of a chunk arrive within a few
wake-ups. From 20 real homes they would arrive separately, up to 370 a second, so the same machine
would need more than 1%. Reading the socket only at ticks would bound that, at the cost of up to one
tick of delay. [deferred-input.md](deferred-input.md) continues from here.
