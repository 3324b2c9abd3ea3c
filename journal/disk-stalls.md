# How long an origin waits for its disk

**Decision.** A chunk's commit may take 1.25 s, the longest backlog that a stream within its contract may leave. It was 1 s.

## Problem

Two tests failed in one CI run, both after a disk stall of 1,041 ms: their output was no run of the input. A preloaded `fdatasync` that
sleeps once reproduced it in 10 of 10 runs, with stalls of 1.04 to 2.5 s. The origin resigned its epoch after 1 s. Its next term found the
uncommitted input too old, and stored it as late input. Every viewer lost 0.27 to 1.09 MB of a 4 Mbit/s stream, and no chunk was skipped.

## Options

The simulator ran a match day of 50 s with 250 viewers on full supply. One write of the origin stalled, at two moments a second apart.
*Lost* is the stream that no origin published. *Skipped* is the share of all due chunks.

| Stall, ms | Resign after 1 s | Wait for the disk |
|---|---|---|
| 950 | The same as on the right | 0.30 and 0.03% skipped, by 24 and 0.4% of the viewers |
| 1,050 | Everybody loses 1.24 and 1.04 s, which is 2.5 and 2.1% | 0.65 and 0.11% skipped, by 51 and 14% |
| 1,250 | Everybody loses 1.44 and 1.04 s, which is 2.9 and 2.1% | 1.65 and 0.50% skipped, by 75 and 64% |
| 1,450 | Everybody loses 1.64 and 1.58 s, which is 3.3 and 3.2% | 2.96 and 1.59% skipped, by 95 and 96% |

The first guess was to wait as long as the deadline allows, which is 1.5 s. On a full system that gains little, because the delayed chunks
leave as one burst, which full uplinks drain at 4%. Scattered skips also damage more frames than one gap of the same total length. Up to 1.25 s,
waiting lost less of the stream in every run. With spare capacity it loses nothing: after a stall of 1,041 ms, a real player had every
byte, and its latest chunk had a delay of 1,123 ms.

## Cost

On a full system, a stall of 1 to 1.25 s now causes skips, as one of 0.95 s already did. Those runs had violations of `skip` and `admission`, and three of
four also of `timeliness`. We did not trace them. The discard broke no rule only because unpublished input is due to nobody.

The origin does not know whether the system is full. With that fact it could wait 1.5 s on an idle system, and resign earlier on a full one.
The limits for a stall of the input, a pause of the process and a failover remain 1 s.
