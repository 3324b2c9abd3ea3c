# Switching renditions

## Problem

A switch must play no moment twice and omit none, on a line or in a system that has no capacity to spare.

## Options

| Option | Why not |
|---|---|
| Subscribe to both tracks, and leave the old one at the keyframe | The switches that matter most are those where even one track does not fit |
| Fog nodes convert a subscription in place | A ticket names its track, and a larger stripe needs the scheduler's consent. 20 nodes must agree, so it needs the fallback below anyway |
| Leave the old track at the keyframe, and start the new one as a join does | Chosen |

The first two were rejected by reasoning, and not built. The cost of the third is about two round trips of the new
track from the edge, which the edge reserves before it offers a higher rendition.

## Mechanism

The player states only a limit. The edge knows both the capacity and the keyframes of all tracks, so it chooses the
target, and `TrackSwitch` names the end of the old track and the start of the new one. That message includes the new
track's status and keys, which saves a round trip.

The lease names the admitted track, so the entitlement survives the loss of an edge.

## Two subscriptions

Up to commit bb1ba53, a switch destroyed and rebuilt the player's parts in place. `TrackTail` finished the old track with a
repair path of its own, and `PlaybackGate` copied chunks in order to hold them. That second repair path had its own bugs,
such as asking only one edge.

`Timeline` now owns the current `Subscription`, and during a switch the previous one. The previous one gets an end, and the
current one is paused until that end is reached. Both run the ordinary `RepairScheduler` and `DeadlineGuard`. A keyframe
that a switch may replace simply stays in the assembler. `choose_answer` is the only rule on offers.

| Option | Verdict |
|---|---|
| The previous subscription keeps its fog nodes until it ends | Not built. It saves about one round trip, but a narrow line would carry both tracks |
| A late player declines a revocation | The former behaviour. A fog backlog of 0.6 s, as in a power cut, blocked every revocation. It now takes the offer, and edges supply the rest of the old track |
| A raise that is refused at once returns to the old track at the same keyframe | Removed. The player had discarded stripes that edges had delivered, and could then skip that chunk. It now waits for the next keyframe, which costs more skips in that rare case. Keeping the old subscription until the new one plays would avoid both, and is not built |

`ladder-blackout.toml` at a quarter scale, with the edge of bb1ba53 and one seed, went from 909 to 917 carried. The 99th
percentile of its main group's gaps fell from 1,100 to 780 ms. `final-ladder.toml` carried all 1,000 both times.

These rules were then removed one at a time, in `ladder-blackout.toml` at a tenth of its scale. It carried 358 each time, with
99.955% of the chunks on time before, and 99.955 to 99.959% after. They are deleted.

- The old track's requests had the lowest priority in a shortage, and the new track's the highest.
- A player accepted no raise for 1 s after a switch.
- The limit on raises used the least playback delay of the last two seconds.

A player also declined at most two raises whose keyframe looked old. One limit on the age of every keyframe, 0.8 of the playout
deadline, replaces that. [link-estimator.md](link-estimator.md) has the rules for narrow lines.

## Offers that a player cannot use

| Fault in random schedules | Cause | Now |
|---|---|---|
| The first chunk came more than a keyframe interval after the admission | A player without a start took the offer of the newest keyframe | It waits for its start |
| Unlogged chunks, or requests after the deadline | The offer was of another epoch than playback or the clock, so the tail had no end, or the offer no age | Such offers are ignored |
| Chunks were played without their rendition | The only status that arrived was an announcement, which lacked the catalog | It has the catalog until the player knows of its admission |
| No second edge was asked for the old track | The tail hedged only the requests that it happened to repeat | It hedges each chunk |
| Viewers stayed on a stopped rendition | Their edge had restarted, and never saw that track | It offers the lowest rendition of their stream |

We had planned a switch at a future keyframe for offers that a deep queue delays. It was not built: the old track must
still be requested up to that keyframe, which keeps the queue full. [Draining the queue](downlink-adaptation.md#deep-queues)
removes the cause, and the exception that accepted expired offers went with it.
