# One estimate of a viewer's line

## Problem

Five detectors judged a viewer's line: `DownlinkController`, `DownlinkMonitor`, `DownlinkProbe`, `PacketTrain` and a burst
measurement in `StartSelector`. [downlink-adaptation.md](downlink-adaptation.md) has their history, up to commit bb1ba53.
All but the last needed the stream to overload the line first, which took about a second.

- A viewer who joined on a slow line skipped for up to 2 s.
- A viewer below the only rendition kept its sources, lost most of what they sent, and asked edges to replace it. With 2% of
  such viewers, `real-final-slow-lines.toml` at a quarter scale carried 657 of a bound of 947.
- Two viewers on one line skipped in 5 of 16 trials.

## Design

`LinkEstimator` has no reference to the rest of the player. Packets, round trips and a `LinkInput` go in, and a rate and
requests for packet trains come out.

| State | Evidence |
|---|---|
| Measuring | At the join, the edge sends one chunk back to back. A queue spreads it at the line's rate, so the estimate exists one round trip after the admission, before any fog node is asked |
| Monitoring | Playback falls behind while too little arrives, and round trips show a standing queue |
| Confirming | With loss and no queue, two trains fail. That is a policer |
| Probing | Every 2.5 s a short train shows whether the line has become faster. On an unchanged line that is all |
| Padding | Otherwise the player pads to each higher rendition for 0.8 s |

A line below the lowest rendition takes nothing but those trains. Its guard still asks for each due chunk, with a
`downlink_delay` that edges refuse.

## Results

Both scenarios have the stream of `match-day.toml`, an ample supply and one seed. [joins](reports/slow-joins.toml) has 420
viewers, 360 of them on lines of 0.7 to 6.5 Mbps. In [steps](reports/slow-steps.toml), a third of 300 lines fall to between
1.6 and 3.5 Mbps for 10 s, some of them twice. With keyframes 2 s apart, the deepest steps must skip.

| Viewers without a skip | joins | steps |
|---|---|---|
| bb1ba53 | 75.7% | 78.0% |
| The first estimator, with the old switch | 79.5% | 78.0% |
| And two subscriptions | 78.3% | 79.0% |
| And the rules below | 98.6% | 85.0% |

Knowing the rate early gained almost nothing by itself. Traces showed two causes. Fog nodes of the highest rendition began to
send a second after the player had left them, because a browser's leave message had overtaken its subscription. And the new
track's live stripes left no room for its backlog: with a spare share *s* of the line, a backlog *B* arrives at the age
*B*/*s*, and repairs beyond that share only push live stripes out of the queue.

Each row removes one rule from a version that had all of them, and still misjudged some trains. Differences under about one
point are noise.

| Removed | joins | steps |
|---|---|---|
| Nothing | 95.7% | 86.0% |
| A start whose backlog does not fit gives way to the next keyframe | 85.0% | |
| Statuses every 100 ms while the player has no source | 90.7% | 85.3% |
| No search for fog nodes before the first measurement | 91.2% | |
| A stripe from a node that was left repeats the leave message | 91.7% | 85.7% |
| The player leaves its sources as soon as the switch is announced | 91.7% | 82.7% |
| No sources until the backlog is fetched | 91.9% | 76.3% |
| Twice the time for the search for fog nodes, bridged by repairs | 92.6% | |
| No extra stripes | 92.6% | |
| The first request waits for the queue to drain | 93.8% | 85.0% |
| A pending verdict rises with the received rate | | 85.3% |
| A shrinking delay is no evidence | 95.7% | 85.0% |

The last two stay for faults that these scenarios lack: a dip shorter than a keyframe interval, and TCP behind a deep queue.
`TcpLossProbe` stays too, unmeasured. It now runs only for a policed line, and keeps viewers with heavy random loss from all
moving to TCP, where each needs a whole stream from an edge.

At a quarter scale and with the edge of bb1ba53, `real-final-slow-lines.toml` went from 657 to 814 carried. Two viewers on one
line skipped in none of 16 trials, and in 1 to 6 with intermediate versions.

## Wrong guesses

| Guess | What happened |
|---|---|
| A line below the lowest rendition can still fetch runs of chunks | That used up its repair budget, so edges refused its trains too, and it could never recover |
| Such a line must pass the padding to return | Padding is catch-up, which a full edge does not send. Now one fast train suffices, and the stream is the test |
| Padding that lags means a slow line | The same. For a line that showed a queue, a lag without one now passes |
| The peak of 8 packets is the line's rate | A jitter of 120 ms spread trains as much, and 10 of 45 good lines were called too slow. A queue makes the shortest gaps equal, and jitter does not |
| Only the train's own stripes count for those gaps | Catch-up arrived between them, and slow lines passed for jitter: 93.1% instead of 98.1% in joins |
| A window of repairs suits every limited line | Random loss of 30% passes for a policer, and stalls a window. On-time chunks in 200 severe schedules fell from 90.7% to 89.5%, and were 90.5% without the window on such lines |
| Four long round trips are a standing queue | On a line of 0.8 Mbps one chunk fills the queue for 250 ms, so the queue must outlast a chunk |
| A train that fails means a policer | Edges also refuse it to a player that lossy fog nodes have made use up its repairs. That lowered players in 7 of 8 seeds of a test, and in none once bursts and direct stripes counted |
| A viewer that is on time needs no verdict | Its repairs kept the queue of a shared line full, at 50% loss, and starved the other viewer |
| A test may end as soon as playback is less late | Each released chunk lowers the delay a little. That aborted a policer's train, and the verdict came 0.4 s later. With a margin, 80 trials at 3 Mbps skip 2 chunks instead of 17; at 1.8 Mbps nothing changes (216 against 192) |
| A viewer that receives most of the peak has the line to itself | With early repairs it took 7 of 7.5 Mbps for a stream of 4, at 50% loss, and its estimate rose. A queue that drops 30% of the live stripes now always lowers it. Two viewers on one line skip in 2 of 48 trials instead of 4 |

## Not solved

- On 200 mixed schedules with a ladder (seeds from 50,000), the mean on-time fraction is 90.5%, against 90.7% at bb1ba53. That
  includes the changes to the edge and the guard. The largest losses traced were on lines with 30% random loss.
- An edge sends a chunk's direct stripes as one burst. A viewer without fog nodes, on a line under about 1.4 times a low
  rendition, loses half of each burst and is lowered again after each raise. Edges [now pace them](restoration.md).
- A browser that joins over TCP on a slow line measures its shortest round trip through a full queue, and finds its rendition
  only after several seconds.
- The first measurement was tested on simulated queues only. Where Wi-Fi or a browser delivers packets in batches, it
  gives no estimate, and the slower passive rule applies.
