# Capacity is what a node delivers

## Problem

With real processes stopped for 50 ms of every 100 ms, all 126 viewers skipped, whether the edges or a third of the fog nodes
were affected. No estimate moved, because only a queue on the network counted, and the pacer's bucket of 8 ms lost all the
time for which a process was descheduled. Edges and fog nodes also had an estimator and a queue test each.

Figures below are from the simulator unless stated. *Small* is a full system of 3 edges, 60 fog nodes and 123 admitted viewers,
as in `scenarios/stress/fog-short-of-cpu.toml`. When a third of its fog nodes lose half of their upload, about a tenth of the
viewers no longer fit. The simulator charges sending to the CPU quota, so there a node cannot make up for lost time.

## Making up for descheduled time

A deeper bucket is wrong after a single pause. `rate_cap` limits every window of a second, so the window takes the burst back a
second later, and meanwhile it stands as a queue on the link. Recurring stalls are different, because each window then holds
the same share of them. From the second stall within 250 ms, the pacer therefore runs at twice its rate for as long as the stall
lasted, up to 50 ms, and the one-second window keeps the cap. The simulator now counts that window too.

On real processes this alone removes both faults: no viewer skips, and no estimate falls. Stalls at random times gain less,
since a full window leaves gaps where the stalls were a second earlier. That loss was not measured.

## Measuring the host

While a sender has a backlog, `HostMeter` compares what it sent with what the pacer allowed, in intervals of 200 ms.

| Option | Result |
|---|---|
| The rate over the last second | Not built: one pause of 0.7 s reads as 30% |
| The median of five intervals | Not built: a quota with a period of 1 s reads as 100% |
| **Sum the lost time, at most 100 ms per interval, up to 350 ms** | Three pauses of any length change nothing. Half of the CPU time is found in 0.8 s |

| Small, half of the CPU time | Viewers without a skip, before | With the meter |
|---|---|---|
| All edges | 0, 0 and 1% | 93, 93 and 95%. Half of the link gives 93 to 94% |
| A third of the fog nodes | 0% | 50, 51 and 63% |

Three corrections came from random schedules:

- An edge that lowered its capacity after 0.35 s of backlog turned a fault of 1.2 s into 218 skips, where there had been none.
  It now waits for 0.8 s, and a backlog that leaves on time restores the cap at once. The two were not measured separately.
- A node that has shed enough has no backlog, and so no evidence. With a period of 500 ms its estimate rose, and it shed again
  every 5 s. A missed timeout now holds the estimate.
- Whole slots made a node with room for 1.99 stripes shed down to one. It now sheds by the exact load.

## Whom a shortfall hits

The wrong guess was that the link case already worked. In *small*, half of the link at a third of the homes made three
quarters of the viewers skip, and the nodes shed almost nothing. Handed-over subscribers were cut when the *age* of the queue
reached 1.25 s, but the node discarded stripes for everyone when its *length* reached 1.4 s, and on a halved link the length
gets there first. Viewers without a skip, two or three seeds; each row adds to the one above:

| Change | Link | CPU |
|---|---|---|
| None | 39 and 4% | 50 and 50% |
| Hand over by rendition and admission time, not by table index | 60 and 9% | 52 and 53% |
| Cut handed-over subscribers by age or length, before any discard | 63 and 68% | 52 and 53% |
| Rate trials (below) | 68 and 68% | |
| The player's wait for starvation counts from the notice | 76, 76 and 73% | 81, 80 and 79% |

A handed-over player used to wait 0.85 s after its node had stopped, although the node had already used up the backlog budget.
Its chunks had expired before the starved players began to [release their stripes](beyond-the-reserve.md).

Two ways of cutting earlier gave as much, and lost on short faults:

| Option | CPU | Short faults |
|---|---|---|
| Cut at 0.6 s | 78 and 78% | 13 of 64 schedules with `fog_slow` fail; 5 at 0.9 s, and none at 1.25 s |
| Project the queue's length at the host's rate | 81 and 77% | A CPU fault of 1.2 or 2 s causes hundreds of skips |

## Getting capacity back

A home's estimate used to recover quickly only in the first 10 s, by raising its slots until a queue formed. On a link that was
still slow, that accepted subscribers and handed others over once a second. After a longer fault it needed half a minute, and 8
to 12 viewers of *small* were still not playing 10 s after the end.

`RateTrial` instead holds the node's data back, and sends it at 1.35 times the link's rate for 100 ms between two probes. Slots
rise only if the delay has not. Every viewer now plays within 10 s, and chunks on time rose from 92.8 and 91.6% to 95.0 and
94.3%. Behind `tc tbf`, with a household flow of 5 or 2 Mbps on 8 Mbps, the household's p95 delay is 2.4 and 14.8 ms, and the node
leaves a TCP upload all but 0.11 Mbps (one run each).

The interval between trials is a tenth of the fault's age, so a fault of over a minute can outlast its end by more than 6 s.

## A spike after a queue

A confirmed queue made every delay count as a queue for 3 s. Now a step of 50 ms, or a delay that has not responded for 600 ms,
needs a new test, and a failed test restores the estimate from before the delay stopped responding. On a shared link *responding*
means any movement of 10 ms. A first version compared with one earlier sample, and missed a queue that rose and fell again while
another flow filled 80% of the link.

The two roles still differ in how they recover. An edge keeps a short queue standing, which a household must not have.

## No join takes what a node has shed

A node used to refuse later joins for 19 s after it had cut a handover short. That missed the time between the notice and the
cut, and every player that stayed incomplete for longer. A handed-over subscriber now stays in the table as a debt, and its player
repeats its leave message with `lacks_replacement` until it is complete. The debt also ends after the grace period of silence, and
after 2 minutes, so that one lying player cannot close a node for the match.

Slots also used to fall below the needed subscriptions through rounding, or when a node began to serve a second track, and the
intact node then revoked. Only two things now end a needed subscription: less upload than before, or a backlog while the planned
rates exceed the upload. This replaced the per-track carried rate. In 400 random schedules, two revocations by intact nodes and
one `join_took_withdrawn_room` went away. One revocation at 73% of the true capacity, where 75% is the limit, was new.

Telling a returning player at once that its stripe had been shed failed 5 of 300 schedules. The checker does not count silent
players as load, so the message looked like a revocation from an idle node. The node now answers only a repeated ticket.

## Results

Real processes, 126 viewers on a full system, 30 s of fault, one run each:

| Fault | Viewers that skip, before | After |
|---|---|---|
| All edges run for half of each 100 ms | 126 | 0 |
| A third of the fog nodes do | All | 0 |
| A third of the fog nodes run for a fifth of each 100 ms | Not run | 16 |

The supply of `match-day.toml` at scale 0.25, four seeds, with the edge's ledger in place. Neither case broke a promise.

| Fault | Viewers without a skip |
|---|---|
| Half of the homes lose 40% of their upload, over 40 s | 99.8 to 100% |
| The same at full size, one seed | 99.65% |
| 8% of the homes lose half for 20 s | 99.9 to 100% |
| The same at full size, one seed | 99.8% |

Carried viewers with and without the new estimator and handover, one seed, before the edge had its ledger:

| Scenario, scale | Before | After |
|---|---|---|
| `final`, 0.2 | 722 | 721 |
| `real-final`, 0.2 | 659 | 658 |
| `final-ladder`, 0.2 | 799 | 799 |
| `ladder-blackout`, 0.2 | 729 | 729 |
| `transients`, 0.3 | 539 | 539 |

## What still fails

In the simulator, a third of the fog nodes at half of their CPU time meets the target of 75% without a skip only on average. Six
seeds gave 77 to 83%, and 72 to 82% after later changes to the player and the edge, with a mean of 77%.

Default schedule 1398 breaks `admitted_during_overload` with edges at 62% of their CPU time. The likely cause is that an edge just
below what its host delivers has no aging queue, and so does not count as saturated.

One of 48 schedules with short CPU faults breaks `timeliness` (`--class transient --fault cpu_limit`, seed 15). All fog nodes lose
40% for 1.8 s, and 16% of the viewers of a ladder skip about one chunk. Without the handover notices nobody does. Sending them at
0.6 s of backlog hardly helps there, and costs *small* ten points.
