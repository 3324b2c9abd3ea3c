# Adapting to a viewer's line

This is the design up to commit bb1ba53. [link-estimator.md](link-estimator.md) describes its replacement.

## Problem

A player has 20 sources that push, and no congestion control. It must find that its own line is too slow within about a
second. But backlogs, lossy fog nodes and slow edges also make it late, and those must not lower it.

## Evidence

The check was random fault schedules with a ladder, counting those that break a rule on renditions.

| Rule | Result |
|---|---|
| A low rate, a growing delay, and loss or a longer round trip | 147 false switches in `final-ladder`, from fog nodes that drop whole chunks |
| The loss must be in each third of the sample | None there. But `rendition_lowered` in 44 of 160 mixed and 36 of 160 transient schedules |
| The line must also be busy: its packets arrive evenly, or the round trips to the edge and to two fog nodes all show a queue | 2 and 0 of those. With the two rules on restoration, 13 and 2, and on new seeds 11 of 160 and 1 of 100 |

In the false cases, the fastest train of 12 packets was mostly 1.4 to 5 times the mean rate. On a saturated line it is
about 1.01 times. A wrong guess was that a saturated line always shows loss: a drop-tail queue can drop the same
stripes of every chunk, which looks like failed sources.

## Confirmation

Passive evidence still failed: of 1,200 new mixed schedules with a ladder, 99 broke a rule. We printed every verdict and
probe of the player in question for 45 cases of the rules on renditions. All but a few had a false verdict, a probe
that then failed for ever on a fast line, or both.

| Cause | Now |
|---|---|
| The queue was measured against the shortest round trip to *any* edge, so a farther home edge looked like a queue | Each site has its own baseline |
| The round trips to fog nodes, which were to veto that, never existed: nodes do not answer renewals | Removed. An edge says when its own link or a stall has delayed a status |
| One round trip with 40 ms of jitter passed for a queue | Four consecutive ones with loss, unless packets also arrive evenly |
| Few slow fog nodes deliver evenly, and lossy ones look like a policer | The player requests a train of 20 stripes from its edge. If 16 arrive in time, the line is not the cause |
| 5% of random loss, or a busy edge, made the padding lag | The probe waits for the edge. After a lag it requests a train, and passes if that is complete and fast and there is no queue |

If the edge is in no state to send a train, the deficit counts as a shortage, which the edge itself restores. These changes
and those to [the switch](rendition-switch.md#offers-that-a-player-cannot-use) took the same seeds from 99 failures to 13.

Confirmation costs time on lines that really are slow. Runs with a skip, in the unit tests' cluster:

| Version | Two viewers on one line, of 16 | A policer, of 8 |
|---|---|---|
| No confirmation | 5 | 0 |
| The train alone | 6 | 3 |
| It starts 200 ms early, and a standing queue needs none | 2 | 0 |
| With all later changes, and a refused train excuses the line (a wrong guess: a policed player has used up its repair budget) | 5 | 8, oscillating |
| The same without that excuse (chosen) | 5 | 0 |

We did not find which of the later changes lost the gain on shared lines.

## Deep queues

Behind a queue of a second, as over TCP, some players never recovered. Stale statuses made them request the whole stream from two
edges, and each repair was repeated before it could arrive, which kept the queue full. The promise on skips does not let
a player stop asking. So it states its queue delay, and the edge refuses what would arrive after the deadline. Over TCP a player on
a narrow line asks once. A limit of 5 s on giving up its sources, meant for misaligned ladders, left one without a picture for
45 s; the edge now checks the alignment instead.

## Short faults

A switch gives up the sources that hold a short fault's backlog. Of 300 transient schedules, 2 failed without a ladder,
25 with one, and 13 after the confirmation. Three changes, measured only together, left 4, three of them after a fall of the MTU:

- A refusal, or a deficit of the supply, lowers a player only once it skips, and not at 0.6 of the deadline.
- An edge starts only as many switches as half its spare capacity carries, and the others after 1 s. When 74 lines dipped at
  once, all players had left their fog nodes for two small edges.
- A verdict is withdrawn if the line recovers before the switch.

A player whose line was slow for 2 s could not return, because a join had taken its share. Edges now hold that share
for 60 s. A player that joins on a slow line has never played the higher rendition, and holds nothing.

## Carrying a rendition that only just fits

On 40 lines of 1.0 to 3.8 Mbps for 60 s:

| Version | Without a skip | Switches |
|---|---|---|
| First | 75% | 41 |
| Fog nodes stagger a low rendition's stripes, repairs have a window, and the player takes no extras | 100% | 32 |
| A probe ends at a smaller lag, and its own loss is no evidence | 100% | 13 |

The 20 stripes of a chunk are 28 kB, and a queue of 100 ms at 1.5 Mbps holds 19 kB.

Staggering reorders the stripes of a node that has several. The forwarder took those for late, and a full node did
not send them. Only `national-ladder`, with its pools of 10 nodes, showed it. Lateness is now by stripe index.

## The wait for the keyframe

While the sources overload the line, repairs are lost as well. So the player leaves all sources as soon as it has
decided, and requests the oldest chunks at the line's rate. At a step from 3 to 1.5 Mbps, that cut the longest pause in
a player's output from a median of 0.92 s and a maximum of 1.68 s (30 players) to 0.59 and 1.04 s (60 players).

With a step from 8 to 3 Mbps at 24 phases of the keyframe interval, the worst case was a step just before a keyframe. The
answer to the new track's first request met a queue that was still full, and its timeout was 350 ms.

| Version | Longest delay, ms |
|---|---|
| Before | 1,055 |
| A shorter timeout on a narrow line | 1,040 |
| No live stripes until the first chunk has played | 1,220 |
| Both | 992 |
| Both, and the request waits for the queue to drain (chosen) | 802 |

## Joining on a slow line

A test in sockets mode, with 5 lines of 0.7 Mbps and renditions of 1,000 and 300 kbps, failed on an idle machine. Measuring such a
line takes about 1 s, so the player switched at a keyframe that was 1.2 to 1.5 s old, and could not catch up in time. Simulated runs
in which one of the 5 missed a deadline:

| Version | Joins at any time | Joins just before a keyframe |
|---|---|---|
| First | 36 of 200 | Not run |
| A: a start that preceded the admission gives way to the next keyframe | 9 of 400 | 16 of 150 |
| A, and repair timeouts 60 ms longer (a wrong guess) | | 46 of 150 |
| A, and no live stripes for 0.5 s after the switch | | 6 of 150 |
| B: A, and none for 1 s | | 2 of 150 |
| B, and the first keyframe waits for its switch until it is 1.6 s old, not 1.3 s (chosen) | | 0 of 300 |

With access round trips of 80 to 150 ms, the share of these lines without a late chunk rose only from 36% to 57%.

## Probing

A train of packets would be cheap, but a shaper's burst passes it. The player therefore pads the stream for 1.5 s. A
full edge sends padding last, so such probes failed for ever on fast lines. A probe that lags now passes on a
[train](#confirmation) that follows the padding, unless a raise has just failed.

## A join just before a keyframe

Such a player's first keyframe is 1.4 s old by the time that it has measured its line, and 3 of 100 seeds skipped a chunk.
The train waited for a gap in a stripe, which shows only two chunks later. It now also starts when the first chunk is
overdue: 2 of 200. In one of those, the edge's announcement of the next keyframe overtook its offer of the first, so the
player fetched a whole interval of the high rendition. An edge with a fresh position now announces the earliest
keyframe: 0 of 200.

## Not solved

At `6cc4f17`, 30 of 1,800 new mixed schedules with a ladder fail (seeds from 30,000). They are not traced.

| Rule | Seeds |
|---|---|
| `join_overtook_lowered_player` | 31129, 31454 |
| Rules of `skip` | 30031, 30355, 30421, 30501, 30637, 30785, 30971, 30974, 30997, 31213, 31465, 31534, 31587, 31631 |
| A revoked or stopped stripe | 30014, 30147, 30326, 30335, 30715, 31429, 31462, 31765 |
| `player_not_playing`, `bandwidth_not_kept` | 30506, 30911, 31017, 31053, 31482, 31535 |

Earlier batches had these causes, which remain:

- Only `--ladder` adds delay spikes, encoder stalls and slow lines to mixed schedules. Most revoked stripes followed one of the
  first two. The four such schedules that we repeated without their ladder failed too.
- An edge sends a chunk's direct stripes as one burst, which overflows a line that only just fits. Pacing them is untried.
- The player judges its line against the declared rate, also while the stream is below it.
- An edge that has just slowed down passes for a slow line until it notices.
- A TCP player on the lowest rendition stopped playing without any verdict. Duplicate repairs probably filled its line.
- While the encoder is stopped, no keyframe restores a lowered player, and the checker counts the joins of that time as overtaking.
