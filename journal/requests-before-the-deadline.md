# Asking an edge before every deadline

[deadline-guard.md](deadline-guard.md) replaces the rules of this design.

## Problem

The `skip` promise says that an edge was asked in time, and another if that one was silent. Three of 1,000
random schedules and `many-sites-down` (seed 101) broke it. The traces showed four causes:

| Case | Cause | Whose fault |
|---|---|---|
| Seed 547 | The player heard nothing for 1.9 s. It asked only for chunks that it knew of | The player's |
| Seed 307 | TCP at 50% loss inflated the retry timeout, so the dead edge counted as silent only after 2.8 s | The player's |
| `many-sites-down` | The player had requested nothing, apparently because its edge died before naming the start; it then drew dead sites for 2 s | The player's |
| Seed 231 | The player had asked in time. The recorder kept one direct request per edge, and a later one overwrote it | The recorder's |

The player's cases share a root: requests followed from counts of retries and from an estimate of the deadline
that errs on the late side. No rule mentioned the promise.

## Design

The player keeps *lower* bounds on origin times (`OriginTimeBounds`), from verified chunks and edge statuses, so it
has a deadline for chunks that it has never heard of. A request is due two round trips plus 100 ms and half a chunk
interval before that; on a long path, one round trip. Two rules then apply, whatever the retries have done:

1. A known chunk has been asked of an edge that answered since, or of two edges.
2. If an unknown chunk could be due, the player requests all 20 direct stripes from two edges.

Both run in the existing tick, and add no wake-up.

| Option not taken | Why (reasoned, not measured) |
|---|---|
| Ask a fixed time after a chunk becomes known | In a long peak every player is 1.2 s behind, and all would ask at once |
| Request guessed sequence numbers | They cannot name a new epoch, and an edge's refusal blocks repairs for 150 ms |
| Trust no status during a pause of the stream | When it resumes, every player would find its first chunk overdue |

A status bounds the next chunk only if the edge has the stream, and an edge needs a second to notice that it has
not. Marking only the statuses of unavailable edges as tentative left seed 1999 failing; now any verified chunk can
contradict such a bound. Rule 2 also fired in players that woke from a pause, which it no longer does.

## The chunk after a skip

A skip waited for the deadline of the next verified chunk plus the clock's error, so that chunk was always late.
Five spare bits of the header now give the predecessor's age, at no cost in size. The player also gives up to half
a round trip of its wait if that saves the successor. At 100 ms and 20% loss, 2,494 chunks played late beside 1,983
skips; now 50 do beside 748. Two chunks of one keyframe share a deadline, and the second is still late. The first version applied the
age to a verified chunk that lacked its key, and skipped it early; the independent check found that.

## Joining

Each row sums seeds 1 to 4 of a simulation with 120 joins, 4 sites, 40 fog nodes and 4 Mbps. Skips are of live
chunks / of catch-up chunks.

| Players | Carried before | Skips before | Carried after | Skips after |
|---|---|---|---|---|
| 250 ms, keyframes every 2 s | 472 | 10 / 60 | 480 | 0 / 0 |
| 400 ms | 345 | 185 / 81 | 480 | 0 / 0 |
| 400 ms, keyframes every 2 s | 374 | 122 / 129 | 480 | 0 / 0 |
| 600 ms | 233 | 307 / 12 | 480 | 2 / 0 |
| 100 ms and 20% loss | 110 | 1,983 / 484 | 403 | 748 / 176 |
| No scheduler, full edges, 1 Mbps (348 admitted) | 342 | 6 / 0 | 348 | 0 / 0 |
| Downlink of 5.5 to 8 Mbps, keyframes every 2 s | 470 | 55 / 338 | 480 | 13 / 189 |
| Downlink of 4.6 to 5.5 Mbps | 466 | 68 / 380 | 477 | 52 / 251 |
| The same, keyframes every 2 s | 434 | 261 / 1,274 | 428 | 623 / 1,082 |

| Change | Gain by itself |
|---|---|
| A distant player declines a start that it could not repair in time, and takes direct stripes while it seeks fog nodes | With the two rules above, at 400 ms on seed 1: 52 live skips to 1. Not measured apart |
| A request that waited for the handshake no longer counts that wait as round trip | At 100 ms and 20% loss on seed 1: 313 live skips to 178 |
| A status that answers an earlier request still updates the stream's position | At 600 ms: 12 catch-up skips to 0 |
| A source that is connecting is not expected to send older chunks | At 400 ms: 18 catch-up skips to 0 |
| At most 1.5 round trips plus 40 ms of catch-up is outstanding | At 5.5 to 8 Mbps: 70 / 443 to 15 / 193 |
| An edge promotes queued catch-up that is requested again as a repair. It had dropped the request as a duplicate | With no scheduler: 346 carried to 348 |
| Keeping direct stripes until every fog source is live | None; removed |

The last row of the first table is a loss. Live stripes take nearly all of such a link, so a second of backlog
cannot drain in time; the window moves the skips from catch-up to live chunks. The next section removes them. Also, on ordinary links the p99 of these runs, which joins dominate, rose from 155 to
160 ms; we did not find which change did that. `fog-rich` rose by 3 ms, and `final` did not move.

## Narrow downlinks

The trace showed congestion collapse: repairs overflowed the downlink's queue, displaced live stripes, and caused more
repairs, for up to 9 s. The figures are for the last row above (4.6 to 5.5 Mbps, keyframes every 2 s).

| Option | Carried of 480 | Skips | p99 delay, worst seed |
|---|---|---|---|
| None | 434 | 563 / 1,124 | 1,866 ms |
| The window covers all repairs of the first 4 s, except last chances | 442 | 366 / 893 | 1,854 ms |
| It covers last chances too | 424 | 423 / 938 | 1,852 ms |
| The same, with a window 35 ms smaller | 446 | 324 / 1,002 | 1,838 ms |
| **Measure the downlink, and take the next keyframe** | 480 | 0 / 0 | 217 ms |

No window can fetch a backlog that does not fit. The first catch-up stripes leave the edge together, so their spacing
gives the link's rate before the first chunk is complete, while the start can still be cancelled. The other two
narrow rows also fall to 0 / 0. The cost is the first play, whose p99 rises from 1.1 to 2.0 s for these players;
on ordinary links it is unchanged. Jitter, loss or a busy edge can make a link look narrow, at the same cost, so the
longest gap is left out. At 100 ms and 20% loss, 411 of 480 were carried before, 399 with that gap, and 412 without it.

## What new seeds found

Seeds 1,000 to 3,999 broke `skip` nine times after the changes above, eight of them also before.

| Fault | Fix |
|---|---|
| An edge that was down across an origin failover never saw the epoch's first chunk, so nobody logged the old epoch's end | The edge fetches that chunk |
| An edge that regains the origin receives the newest chunks first, and named a later keyframe as the start | After an outage the player looks for the keyframe itself |

Seeds from 10,000 add up to 16 sites, 500 ms paths and 30% loss. They showed that the fallback drew the same dead
sites again, replaced a link before a long path could answer, and dropped the only live edge after one loss. It now
walks the ranking and asks each set together. In `many-sites-down` the slowest answer fell from 3,079 to 1,746 ms.
Our first version let a change of transport restart the same four sites for ever.

A second pass over the failing seeds found five more faults.

| Seeds | Fault | Fix |
|---|---|---|
| 10715 | A repair refusal expired an epoch's first chunk before any status had named its predecessor, so the old epoch's end went unlogged | The player waits for a status of the new epoch, for at most one deadline |
| 10715, by chance after other changes | Playback stopped for good. The next chunk had expired before it became known, a later one of its epoch was known, and the expiry had moved on to a new epoch | The known chunk proves that the earlier one exists, so it is skipped |
| 31129, 10097, 10227, 10247, 10661 | The fallback dropped a link whose cookie was on its way, or had just arrived | A late cookie restores its site and UDP, and a cookie counts as an answer. Longer timeouts were not tried: they would slow the walk past dead sites |
| 5945 | A player that had fallen back to TCP returned on a scheduler's UDP answer, although its edge's UDP was still lost, and so changed transport every 1 to 3 s | It returns when that edge answers over UDP. Unlogged skips: 99 to 7 |
| 5945 | A status that had queued for 1.1 s started a full deadline on arrival | The stream's clock dates the status. 7 to 0 |

We had blamed seeds 1295, 2857 and 5945 on TCP players. The traces show UDP players whose edge also serves TCP players.
The link model puts a TCP sender's 1 s socket buffer into the link's own queue, and drops UDP once that queue exceeds
100 ms. So TCP on an overloaded edge shuts out nearly all UDP, which a real socket buffer would not. With
`udp_blocked = false` all three pass. In 2857 the viewer leaves before a TCP handshake through that queue could end;
in 1295 the player keeps UDP because a second edge, which has lost the origin, answers. The next idea is to probe
each silent edge over TCP whenever no status is current.

[failover.md](reports/failover.md) lists what still fails. The largest class is a player that receives nothing
recent for over 3 s, and so cannot log chunks whose existence it does not know.
