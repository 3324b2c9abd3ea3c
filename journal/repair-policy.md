# Repair as small policies

## Problem

The player's repair code had grown one rule for each failed seed ([thresholds.md](thresholds.md)). Nobody knew which of
them still paid.

## Design

`DeadlineEstimator` says how much time a chunk has, and `ArrivalTracker` whether a source's stripe is still on its way.
Two functions without state, in `repair_choice.cpp`, choose whom to ask. `RepairScheduler` only keeps the requests.
[deadline-guard.md](deadline-guard.md) has the later changes, and a second round of removals.

## What each heuristic was worth

We removed one at a time, and ran 256 mixed and 128 short-fault random schedules. A positive figure means that the
system is better without the rule.

| Rule | On-time chunks without it, points | Outcome |
|---|---|---|
| A token bucket in the player, over all edges | +0.76 | Removed. Each edge has its own limit |
| A timeout that grows with each attempt | +0.37 | Replaced: the timeout adds the edge's reported queue |
| No request for a direct stripe in the edge's backlog | 0 | Removed |
| No retry at an edge that seems dead | 0 | Removed |
| One spare stripe from the fourth attempt | -0.32 | Kept, unless the edge has a queue |
| A window for catch-up requests | -0.06 | Kept |
| Another edge at once, when the deadline is near | 0 | Kept, see below |
| A full fog node, after an edge has failed | 0 | Kept, see below |
| Canceling a repair that a late stripe has made needless | 0 | Kept, see below |

**The zeros misled us.** We removed all of them, with the growing timeout, and `stress/late-losses` and
`stress/long-peak` collapsed. Random schedules are small and seldom saturate an edge for ten seconds, which is the only
case that those rules are for. `long-peak --scale 0.35`, players with no skip for seeds 1 and 3, with one rule restored:

| Restored | Seed 1 | Seed 3 |
|---|---|---|
| None | 62% | 54% |
| The growing timeout | 57% | 58% |
| No request for a backlogged direct stripe | 61% | 53% |
| Cancellation | 70% | 56% |
| A full fog node after an edge | 90% | 73% |
| Another edge near the deadline | 100% | 100% |

## Additions

- **Any spare upload.** A node offered retransmissions only with 1% to spare. It now offers them while its token bucket
  is half full. `real-final.toml` gains 5 to 7 viewers, and the p99 of `final.toml` rises by 20 ms.
- **A wider margin before a stripe is late**, 3/8 of a chunk interval instead of 1/8. With a variable bitrate, 0.14% of
  all stripes were requested while on their way, and now 0.006%.
- **Both needed a limit, which we found late.** With chunks of 540 ms (`final.toml --bitrate-scale 0.1 --scale 0.3`),
  they raised the p99 delay from 1,345 to 1,792 ms. Capping the added margin at 14 ms gives 1,610, the 1% rule for long
  chunks 1,494, and both 1,388. The worst window is still 1,729 ms, against 1,440 at 9b24860.
- **No starvation while sources return.** After a partition of nearly a second, a player with half of its sources back
  counted as starved, and released them. Seeds 3002 and 3859 no longer skip.
- **A fog node repeats its request for a lost feed stripe.** It asked once, typically into the same overflowing queue
  that had lost the stripe, and then each of its players needed a repair. In 40 schedules in which edges slow down for
  a moment, players with no skip rose from 93.6% to 95.7%.
- **After an edge has failed, a fog node is asked even near the deadline, and whatever its record.** In the five worst
  of those schedules, 49% instead of 24%. With all uplinks at 60% for 1.7 s (seed 2228), 92% instead of 19%.
- **Starved players release their stripes twice as often.** A player now waits most of the backlog budget before it
  counts as starved, which leaves time for one round of releases. After a 15% cut, 73 to 108 of 119 players had no skip
  over eight cut times, and now 96 to 107. Without the wait it is 100 to 107, but short faults then cost more.

No clear gain: asking for lost feed stripes twice as often, answering such requests ahead of urgent direct stripes,
a faster fall of an edge's pacing rate, and treating an edge's long queue as a refusal.

## Scattered loss

If every edge fell to 30% of its capacity for over a second, players still skipped. We suspected the estimator, and
planned to use the loss of its probes as a second signal. [scattered-loss.md](scattered-loss.md) has the real causes.
