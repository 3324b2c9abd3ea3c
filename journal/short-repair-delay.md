# A shorter delay before a chunk is decodable

## Problem

In [the large run](million-viewers.md#where-the-time-goes), a chunk was decodable after 259 ms at the median and 1,088 ms at p99, against limits of 118 and 285.
The targets for its release were 0.3 and 0.7 s, with the same played share and without more load than the edges' cores can take in a bitrate peak.

All figures are from the simulator with its CPU model, one run with seed 1 each, and a keyframe hold of 0.5 s. Other roles changed meanwhile, so only the rows
of one table compare. *Two sites* and *ten sites* are `million.toml` with 1,000 and 2,000 viewers, 46 s and no cut. *Raised* has 600 viewers on two sites, joins
at 0.7 of their times and 60 s, so that its third bitrate peak meets a system that has finished raising.

## Where the time goes

From a temporary record of every chunk and request, on two sites:

| Part | Measurement |
|---|---|
| The [deferral](request-budget.md) to 1.1 s | A repair completes 15% of the chunks, because a fifth of the nodes drop 3%. Without the deferral, p99 falls from 1,138 to 728 ms |
| The batches of a player in debt, 200 ms apart | At two losses a second, every player was always in debt. Without any budget, p99 falls by another 60 ms |
| Fog queues | Without a repair, the first stripe arrives at 118 ms and the last at 240. The median is 215 ms in a second without a keyframe, 280 in one with it, and 580 at the end of a peak |
| Finding a loss, and the round trip | 110 ms more at the median, and 180 for phones |
| A request to a fog node that fails | About half of them. It costs 50 ms for 3% of the chunks |
| Switches; the start of a session | 0.2 to 0.3% and 0.1% of all chunks are later than 0.7 s for these causes |
| Staggering | Without it, 8 ms less at the median and 13 at p99, but 0.1% of the viewers skip. It stays |
| Chunks of low renditions | Below 2,400 kbps they take 200 to 240 ms to fill, but are 0.5% of all |
| The edge's coalescing | None. A direct stripe completes 0.8% of the chunks, and none that is later than 0.7 s |

## Options

| Two sites | Median; p99, ms | Requests per viewer and second: mean; worst | Busiest second of the edges' cores | Wait p99, s |
|---|---|---|---|---|
| Before: a token per second, deferred to 1.1 s | 396; 1,170 | 2.9; 3.8 | 72% | 0.85 |
| Deferred to 0.44 s | 326; 811 | 3.4; 5.1 | 78% | 0.84 |
| Not deferred | 304; 807 | 3.6; 5.2 | 78% | 0.86 |
| A token per 500 ms, deferred to 0.3 s | 301; 787 | 3.7; 5.8 | 79% | 0.85 |
| A token per 250 ms | 288; 758 | 4.1; 6.4 | 84% | 0.90 |
| No budget | 286; 720 | 4.6; 10.7 | 97% | 1.36 |

The share was 89 to 90% in each row, so `low_delay` loses its 7 points by the hold's loan of the reserve, and not by its requests. We chose 300 ms for both the token
and the deferral. `repair_interval_ms` now sets both, and 1000 gives nearly the old behaviour.

**That alone collapsed in the peak of a raised system.** A backlogged fog node omitted 4% of its stripes, so 55% of all chunks needed a repair, in the same seconds
for every player. The edges allow that by their bandwidth, which was half idle, while their cores were full. The deferral had hidden it by batching.

| Raised, with 300 ms | Median; p99, ms | Viewers that skip | Worst requests | Cores |
|---|---|---|---|---|
| Omissions as before | 332; 1,950 | **91%** | 15.2 | 100% |
| No omissions while the edge's input waits | 301; 866 | 0% | 8.9 | 83% |
| Omissions only for a backlog that has stood for 5 s or exceeds 0.8 s (`BacklogDrain`) | 316; 849 | 0.3% | 5.4 | 71% |

Both are kept. The first also covers the fog nodes of 0.4.0. The second costs about 60 ms for the chunks at the end of a peak.

A wave of raises at one keyframe sent a catch-up request in each tick. Batches of 100 ms lower the worst second of the kickoff of `match-day-real-servers.toml` from 5.1
to 4.5 requests, and raise its p99 from 677 to 693 ms.

Without a ladder, a surge for a lack of bandwidth paced the repairs, and `fog-short-of-cpu` fell from 76 to 57% without a skip. Without that surge it has 74.5% on 18 seeds, and 0.4.0
has 75.0%. But after a cut of 15%, 94 of 119 players then had no skip instead of 98 (the mean of four times). Pacing only the updates to an edge that has refused the player
gave 98.5. That failed two tests of restarts, so it applies only while the edge also has a backlog, which was measured at one time of the cut. Longer timeouts gained nothing, and
batched repairs cost `fog-short-of-cpu` 3 points.

## What was not kept

| Attempt | Result |
|---|---|
| A spare stripe for a chunk whose repair arrives after 450 ms | p99 30 ms lower on the raised system. But it displaces repairs on an edge that lacks bandwidth: `late-losses` had 96.5% without a skip instead of 99.4% |
| Batches 100 ms after the last request, unless the edge is busy | 10 to 20 ms at p99 on two sites, and nothing on ten |
| Omissions in peaks too, but all nodes of a player omit the same chunk, by its holder id | No collapse, and 20 ms less at p99. A whole chunk is a large repair, which an edge refuses first, and that was not tested under faults. It is the next thing to try |
| Omissions only if the stream is not below its planning rate | No effect, because match day is planned at its mean rate |
| A parity stripe from the edges for every player | Not built. It needs a send call per player and chunk, which is the load of a 5% cut |

## Result, and what stands in the way

Two sites have 311 and 769 ms with the final design, at a share of 90% and a wait of 0.85 s. Ten sites had 315 and 836 ms, with the spare stripe. **Both targets are missed.**

- **p99 is the bitrate peak.** Full fog nodes are planned at the mean rate, so 2 s at 1.25 times that rate queue for 0.5 s. With a keyframe and the path, chunks without
  any repair take 700 to 800 ms, once in 20 s. Only a higher planning rate removes that, and it costs the same share of the viewers' bitrate.
- **The median** is 282 ms when decodable. Waiting in order adds 8 ms, and the hold 21.
- Requests rose from 2.9 to 3.7 per viewer and second.

## Camera to screen

No output sizes a buffer from the hold. The library and the MPEG-TS output add none, and a page keeps 0.3 s above the lowest level of the last 2 s. So the picture follows
the hold, plus 0.48 s. On the full cluster of `test_step_down.py`, on four cores of a busy machine at a raised priority, the median was 0.98 s in four samples of 8 s, and the maximum 1.01 s.

That clock has a keyframe every second. With longer intervals the page misjudged the hold, so the browser player now learns of held chunks. An underrun during a hold
does not raise its target, and its window includes the latest hold. One run each, with a patched clock:

| Keyframe interval | Before | Now |
|---|---|---|
| 2 s | 1.16 s for 30 s, and then 0.99 s | 1.02 s |
| 4 s | 0.89 to 1.09 s, alternating between the rates 1.1 and 0.94 | 1.00 s at the normal rate |

The first one or two holds still stall the picture, for 0.2 to 0.6 s in all. The page of `fogrelay play` does not learn of held chunks, and behaves as before.
