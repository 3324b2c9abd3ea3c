# A player's request budget

The interval and the deferral were [shortened later](short-repair-delay.md).

## Problem

Once raises have displaced the extra stripes, each lost stripe became a datagram to an edge. On `match-day.toml`, edges received 4 to 6
datagrams per viewer and second, and 11 to 14 in the worst second. A real edge [saturated](match-day-load.md) at about 3. With
[real servers' CPU time](server-cpu-model.md), the kickoff collapsed to 50.

The target was 2 on average and 5 in the worst second. It counts every datagram from a home, and about 1.1 of them are fixed: a renewal
every 2 s, and 3.5 feed updates a second from a tenth as many fog nodes. After 40 s, a fifth of the nodes drop 3% of their chunks, also
when they retransmit, so about two losses a second must go to an edge.

## Design

`RequestBudget` is a token bucket over all edges: one datagram per `repair_interval_ms`, with a burst of two. It delays requests, and omits none.

| Request | Without a token |
|---|---|
| The first for up to three stripes of a chunk, from a player with all its sources | Waits for a token or the periodic update, which carries it. It leaves at 55% of the deadline, or earlier if a browser would otherwise have to connect to its second edge |
| Any other, including `RequestHedger`'s | Overdraws the budget, and leaves in batches. Their interval grows with the debt, up to a tenth of the deadline. A chunk that would become due before the next batch is due in this one |
| The same, while the edges lack only bandwidth | Leaves at once |
| On a narrow line, or before the first search for fog nodes has ended | Is limited by its window instead |
| A cancellation | Is sent only to an edge with a queue or a recent timeout |

All planned requests leave together, so the earliest deadline decides for all. An update is not repeated before the edge's recent round trip
has passed. A full fog node retransmits in the time that the stream leaves below its planning rate (`SpareUpload`).

## What each step gained

One run each, on a busy day of changes to other roles, so only neighboring rows compare. "Short" is match day in 64 s with 800 viewers, whose
faster joins weigh more.

| Case | Change | Mean; worst second | Delay p99 |
|---|---|---|---|
| Short | None | 3.96; 13.9 | 0.71 s |
| Short | The budget, fewer cancellations and `SpareUpload` | 2.85; 6.2 | 1.0 s |
| Short | The link estimator ignores the wait for the budget | 2.61; 5.6 | 0.99 s |
| `--scale 0.15` | Updates carry requests; no `SpareUpload` | 2.28; 5.3 | 0.98 s |
| `--scale 0.15` | With `SpareUpload`, and with the [keyframe hold](step-down.md) | 2.41; 5.4 | 1.54 s |
| `--scale 0.2` | A held keyframe opens no second channel; fewer supply reports | 2.25; 5.3 | 1.53 s |
| `--scale 0.2` | No stall probe while stripes arrive; the second edge is renewed every 3.5 s | 2.15; 3.9 | 1.53 s |
| `--scale 0.2` | `repair_interval_ms = 1500`, which is not the default | 2.07; 3.7 | 1.57 s |
| `final.toml --scale 0.12` | Without the budget, and with it; 426 and 425 carried | 3.10; 8.7, and 1.77; 4.2 | 0.35 s, and 1.12 s |

Cancellations were 0.32 of the first row, and are 0.01. `SpareUpload` was not measured alone. Between the two rows at 0.15, the edges' share of
the bytes fell from 7.3% to 6.3%. It costs no slot, but gains nothing on a stream that is always at its planning rate. A fixed reserve of 1 to 2%
would cost as many viewers, and was not tried.

## The collapse had another cause

We expected late feeds to cause requests, and those to delay the feeds. With the budget alone, the kickoff still collapsed, at 25 datagrams per viewer
and second, two thirds of them updates. It began in a second with fewer than two. The handshakes of the kickoff queued the input of both the edges and the
schedulers. A fog node takes a delay to both servers for a queue on its own uplink, so the nodes went from 16,700 slots to 2,100 in 6 s, and their players
turned to the edges. An edge now withholds the delay sample if the update has waited for over 5 ms.

| First 25 s of `match-day-real-servers.toml`, `--scale 0.25` | Worst second | Players without a skip |
|---|---|---|
| The budget, on the edge with one thread | 52 | 0% |
| With the sharded edge and lending | 26 | 76% |
| No sample from waiting input | 4.4 | 100% |
| With the schedulers' input thread | 3.3 | 100% |

At full size and length (seed 3), it carries 3,976 of 4,000 viewers, 99.4% of them without a skip, at 3.07 datagrams per viewer and second and 7.4 in the
worst second. One skip breaks `no_second_edge_asked`: the request waited for a handshake. `match-day.toml` was not measured at full size, and an
earlier step gave 2.49 at `--scale 0.35`, so the mean of 2 is missed, probably by more than the table shows.

A loss of 35% of the fog nodes still overloads such servers. Most datagrams are then updates and hellos, which the budget does not count.

## Wrong guesses

- **A backoff is harmless.** At first it applied to every player in debt. `stress/fog-short-of-cpu` fell from 78% without a skip to 68% (four seeds),
  and the backlog after a pause of all edges drained 4 s later. The first came from fewer attempts, and the second from chunks that became due earlier, and were
  therefore sent by two edges. It is 77% since the backoff spares edges that lack only bandwidth.
- **So back off only from late edges.** Then a policed viewer skipped 40 chunks in ten trials instead of none: there the batches pace the retries.
- **Batching only adds delay.** The link estimator took that delay for congestion, and polled the edge: 0.3 datagrams a second, and 1.6 in a peak.
- **Stall probes are rare.** In a peak, a status names chunks that the fog nodes have yet to send. No new chunk then becomes known, which looked like a
  stall, and drew the next status.

## What it costs

With 30% random loss, 48 viewers skipped 174 of about 17,000 chunks, against 69 without the budget. Exempting retries while the edge answers others gave 90, but raised
the skips behind a policer from 6 to 87, and left two of eight viewers on throttled UDP. Exempting only small retries gave 83 and 41. A spare stripe in each retry gained nothing.
None was kept. `low_delay`, or `repair_interval_ms = 0`, turns the budget off.

## Towards one owner of the downlink

| Step | Result | Kept |
|---|---|---|
| The window of narrow lines also limits the repairs on a policed line | Skips in 24 trials each: 120 to 6 at 3 Mbps, and 252 to 117 at 1.8 Mbps. Throttled UDP, 32 trials: 80 to 0. Random loss of 30%: 23 to 21. The old comment feared that loss would stall the window | Yes |
| A line that loses live stripes does not keep its estimate after a switch | Two viewers on 3.2 Mbps: 9 of 64 trials with a skip, to 4 | Yes |
| The second edge is told that its answer queues behind the first one's | 80 schedules with slow lines: 88.74% on time to 88.73% (severe), and 98.43% unchanged (mild) | No |
| Packet numbers, disjoint parity, and pacing of repairs at the edge | Not built | |

## What still fails, by rule

Of the 200 seeds from 34,000,000, 1 of 40 mild, none of 40 transient and 4 of 120 severe schedules fail. Two of them break `decodable_chunk_skipped`: 34000023
within 2 s of a switch, and 34000002 at the first chunk of an epoch. Their causes are not confirmed.

The table has seeds from [failing-schedules](reports/failing-schedules.md) that still failed with the budget.

| Rule | Traced | Cause |
|---|---|---|
| `window_p99_over_3_s`, mild | 7 | Each is a viewer on a slow line. In 15001548, 15001728 and 15001768, servers still send to the previous viewer on that line, who left silently. In 15000520, the lowest rendition stops, and the viewer needs 3 s to resume once it is back. In 15004216, the first packet train passes a lossy TCP connection, and the player takes a rendition that is too high. 15000500 and 15001880 also have lines below the lowest rendition, and were not followed further |
| `join_unanswered` | 5 | Each is a browser at a round trip of 400 ms or more, with 5 to 30% loss, whose edges have just restarted or become reachable. Its handshake takes six round trips, and the browser times the retransmissions |
