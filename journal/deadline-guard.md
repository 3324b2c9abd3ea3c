# One owner for the `skip` promise

## Problem

Four paths made the last request for a chunk: `RepairScheduler`'s hedge, its requests before a reconnection,
`EdgeClient`'s request for the whole stream, and `TrackTail`'s hedge. Each excused a request on a prediction, such as
"the edge has sent something since" or "the stripes are in the edge's backlog". One edge's refusal excused all edges.
The promise therefore held only if several estimators were right. When the checker began to judge every skip for each
edge, 34 of the 80 saved schedules failed.

## Design

`DeadlineGuard` runs in every tick for each subscription, and has no state of its own. A chunk is *due* once a later
request might miss the earliest deadline that the chunk can have. For a due chunk, the guard reads what has arrived,
what was requested of each edge, and which edges have a refusal in force. It requests the difference, and asserts that two
edges are covered. The decision is two pure functions, which have a table of cases and a property test.

| Choice | Reason |
|---|---|
| The second edge is asked for other stripes than the first, where possible | Any 20 rebuild the chunk, so two partial answers add up. Not measured apart |
| A grant counts as a request, if it was requested before the chunk was known | The edge has those stripes queued. Without the condition, a stale grant counted although the player had dropped and renewed its request (`random-710261`) |
| A refusal counts only for its edge and its track, and any two suffice | A starved player renews its refusals one edge at a time, so two fixed edges would often have none in force |
| A request that preceded a channel's keys is made again | A handshake keeps only three messages |
| `RepairScheduler` may not cancel the guard's requests | The two would alternate in every tick while an edge refuses |
| Chunks that the player has not heard of are covered by requesting all direct stripes | They have no number yet |

`ReleaseLog` owns the playback position, which moves only by a play, a logged skip or a change of epoch. It counts each
skip by its evidence (`player_skip_evidence_total`).

One exemption remains. While the player's own link has a queue of a quarter of the deadline, it does not request the
whole stream for unknown chunks. Without it, a TCP player on a 1 Mbps line never reached the lower rendition, and played
nothing. With it, such a player can ask too late for a chunk whose announcement waited in that queue.

## Cost

The guard alone, against bb1ba53, on the same seeds. Scenarios are at `--scale 0.25`, one run each.

| Case | bb1ba53 | With the guard |
|---|---|---|
| 150 severe schedules, on time | 89.28% | 89.28% (the difference has a standard error of 0.16) |
| 60 severe schedules with a ladder | 91.46% | 91.45% (0.20) |
| `beyond-reserve`, carried, seeds 101 and 102 | 777, 782 | 799, 783 |
| `ladder-blackout`, carried | 909 | 914 |

An earlier trial that only dropped the exemptions had cost 4.6% more skips. Here there were 66,284 for 66,668.

On a narrow link, the duplicates of the second edge can keep the queue full, so that every chunk is due. A TCP player
400 ms away on a 1 Mbps line skipped 3 chunks in 10 s. Leaving the player's own queue out of the request horizon gave 4.
Adding the transit time to the delay by which an edge refuses late answers gave 2. Both together gave none at 12 start
times.

## What the stricter checker found

| Schedule | Cause | Fix |
|---|---|---|
| `random-10083`, `random-810133` | On a long path, the start was named after its requests were due | When a chunk that may be the start is due, the player looks for the keyframe itself, and so guards it |
| `random-810133` | An announced admission had waited for 0.8 s in TCP, and set the clock late | Its delay is taken to be as long as the edge's silence. Applying that to every announcement lowered the on-time fraction of the saved severe schedules from 85.4% to 84.0% |
| `random-10381` | The same, after replies to earlier updates had ended the silence | The delay counts from the last update that no status has echoed |
| `ladder-99` | A switch's offer had waited in TCP, and as its track's first status it counted as current | The previous track's clock dates it |
| `random-44729`, seed 1708 | The second edge's handshake began one minimum RTT ahead | It begins 1, 2 or 6 smoothed RTTs ahead, for UDP, TCP and WebRTC |
| Seeds 7200142, 7200254 | During a switch, a refusal of the new track excused the old track's requests | They are made, at the lowest priority |
| `random-7`, seed 1463 | Abandoning an audit dropped the edges' stripes too, and later corrupt stripes spoiled the chunk again | The edges' stripes stay, and no fog stripe is added |

## What each remaining heuristic is worth

We disabled one at a time, on 80 severe and 26 transient schedules and four stress scenarios. A positive figure means
that the system is better without the rule. Standard errors are up to 0.3 points, and the baseline drew low, so only large
figures decide. A unit test that reproduces a short fault decided more often.

| Rule | On time without it, points | Other evidence | Outcome |
|---|---|---|---|
| A rotation of repairs over all edges | +0.06 | | Removed: the home edge, then its alternative |
| An urgent phase before a chunk is due | +0.20 | | Removed |
| Direct stripes in a backlog are expected only on long paths or among full edges | +0.11 | | Removed: they always are |
| Restarting the sources' timers after a shared silence | +0.05 | | Removed |
| A backoff of the search after lossy or corrupt nodes | +0.09 | | Removed |
| Faster polls of a failed edge before starvation | +0.05 | | Removed |
| Requesting missing direct stripes from all silent edges | -0.06 (42 schedules) | | Removed: the guard asks two |
| A spare stripe from the fourth attempt | +0.21 | See below | Kept |
| Timeouts that shrink with the chunk's slack | Measured only with the removals | See below | Kept |
| Skipping up to half a round trip early for the successor | -1.13 | | Kept |
| Direct stripes during a slow search for fog nodes | -0.35 | | Kept |
| Repeating a lost retransmission | -0.31 | A `BacklogTest` fails | Kept |
| Canceling needless repairs | -0.22 | 23 skips in transient schedules | Kept |
| Expecting the direct stripes of a backlog | -0.09 | 875 players without a skip, for 892 | Kept |
| The catch-up window | +0.07 | `late-losses`: 118 skips, for none | Kept |
| Expecting the stripes of a connecting source | +0.06 | `late-losses`: 118 skips | Kept |
| Retransmissions from a new source | -0.08 | `late-losses`: 108 skips | Kept |
| The edge's queue in the timeout | +0.40 | 23 skips in transient schedules | Kept |
| Priority for a new player's live chunks | +0.17 | 5 skips in transient schedules | Kept |
| A request counts as queued at a node | +0.18 | 8 skips, and a `BacklogTest` fails | Kept |
| Large repairs go to the nodes first | +0.39 | 6 skips, and a `BacklogTest` fails | Kept |
| The margin for reordering | -0.07 | A `BacklogTest` fails | Kept |
| No starvation while sources return | +0.09 | Two `BacklogTest`s fail | Kept |
| Splitting a request among edges | 0.00 | A `ShortfallTest` fails | Kept |
| Credit for retransmissions; replacing lossy sources | +0.41; +0.27 | Without both, the p99 delay of `final` is 416 ms, for 352 | Kept |
| Dating the chunks that follow an outage | +0.18 | Expired chunks are requested, and count as `asked` | Kept |
| Asking for late stripes; counting a suspect's retransmissions; waiting for a handover | +0.36; +0.07; -0.26 | [scattered-loss.md](scattered-loss.md) | Kept |
| Retired keys; hedging at open channels | 0.00; +0.10 | [rare-failures.md](rare-failures.md) | Kept |

We had expected the guard to make most of repair needless. It made about 110 lines so. The rest serves short faults in a
full system, where the edges cannot answer everyone's last request.

The removals together with the spare stripe and the shrinking timeouts changed the on-time fraction by -0.04 points (0.22)
in 100 severe schedules, and by -0.18 (0.22) in 120 with all features. `final`, `real-final`, `transients` and `final-ladder`
carried the same numbers. Those two rules stayed because, without them,
`SlowLineTest.LossyFogNodesAreNoSlowLine` failed. That was a fault of `LinkEstimator`, which took the test trains that
an edge had refused for a policer's loss. It has since been fixed, and removing the two has not been tried again.

`removed-repair-heuristics.patch` restores the removed rules. Its base is the commit that removed them.

## Starvation at the end of a short fault

In transient seed 10398, 30% of the fog nodes were cut off for 977 ms. A player noticed after 190 ms, waited 85% of the
backlog budget, and left its nodes 70 ms after the fault had ended, just before their stripes returned. The 85% allowed for the
time to notice, but not for the time to return. The player now waits the whole budget. With this and the removals,
`beyond-reserve` carried 812, 784 and 770 on seeds 101 to 103, for 806, 780 and 795.

## Confirming a debt

An edge admits nobody until each player that it has refused reports 20 stripes. Only the home edge received such reports,
and they counted a ticket before its node had answered. Now each edge that refused or withdrew needed stripes gets updates
until it has answered one with 20, and meanwhile connecting sources do not count.

## Result

Main at the removal of the heuristics, with the ledger, the new switch and the strict checker, against bb1ba53. Scenarios
are at `--scale 0.25`, one run each.

| Case | bb1ba53 | After |
|---|---|---|
| `final`, `real-final`, `transients`, carried | 904, 817, 445 | 904, 822, 444 |
| `final-ladder`, `ladder-blackout` | 1,000, 909 | 1,000, 917 |
| `beyond-reserve`, seeds 101 to 103 | 777, 782, 719 | 807, 785, 773 |
| 200 new severe schedules without features, on time | 88.51% | 88.47% (standard error 0.25) |
| Their skips | 84,976 | 77,844 |

Of 400 new default schedules, four broke a rule of `skip`, and are not traced: 7500075 (`no_edge_asked`), 7500165
(`no_second_edge_asked`), 7500239 (`skip_not_logged`) and 7500297 (`delivered_chunk_skipped`). In other batches, the
requests that came too late were of players 400 ms away: over TCP on a slow line, or just after a change of transport.

With a ladder in every schedule, 5 of 120 mixed schedules still break `no_edge_asked` or `no_second_edge_asked`, and
are not traced: 7600031, 7600033, 7600045, 7600117 and 7600119 (`--class mixed --features ladder`).
