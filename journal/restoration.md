# Why viewers stayed below their entitlement

## Problem

At `5f17f50a`, 122 of 10,000 random schedules (seeds from 8,000,000) broke a rule on renditions or admission:
`below_entitlement` 70, `rendition_lowered` 31, `join_overtook_lowered_player` 31, `rendition_not_restored` 11 and three
others 10. We logged each verdict, limit and switch of the viewer concerned. Four causes covered most of them.

| Cause | Change |
|---|---|
| A chunk's burst overflowed the queue of a line that could carry its rendition. Edges sent direct stripes at once, and fog nodes staggered relative to the highest rendition, so hardly at all in a ladder that starts at 1 Mbps | Edges pace direct stripes at the line's rate. Nodes stagger every chunk of a ladder that lasts over 56 ms. A new player takes no source before its line is measured |
| A late player limited itself to its present rendition, so its edge saw no debt | Lateness limits only raises. A player declines a restoration only when it is about to skip |
| The stream of a viewer who had left without notice still filled the line of its replacement | The checker counts that stream for the 5 s in which servers must send it |
| After a rendition had stopped, small edges could not restore everyone in 10 s | The origin lists a resumed rendition after 0.5 s instead of 2 s, unless it stopped again within a minute. This is not solved |

The checker also demanded a switch during an encoder stall, which has no keyframe. Two faults of the estimator showed on the way.
A round trip longer than the sample window never counted as a queue, so a viewer on TCP could keep a rendition of which it
played a fifth. And a slow line that became a policer passed its probe, because a lag without a queue was blamed on the edge.

## Results

These are 1,200 schedules from seed 9,200,000, each with its own features and a ladder. A failure is of one of the rules
above, or of timeliness outside the severe class. The standard error of a difference in the last column is about 0.1 points.

| Version | Failed | Severe schedules, on time |
|---|---|---|
| `5f17f50a` | 41 | 89.69% |
| The first two changes, with no player declining, and no source during up to four packet trains | 26 | 89.28% |
| All changes, and those of the same day to the guard and to [fog nodes in a switch](switch-in-place.md), less five heuristics | 22 | 89.69% |
| With those heuristics, as kept | 21 | 89.65% |

Of the 122 schedules, 31 still fail. That overstates the gain, because any change reshuffles a run.

Each step by itself, for 144 viewers on lines of 0.2 to 1.5 Mbps with a ladder of 1,000 to 125 kbps, in one seed:

| Step | `rendition_lowered` | Without a skip |
|---|---|---|
| Before | 36 | 72% |
| Pacing and staggering | 8 | 73% |
| No source before the measurement | 6 | 84% |
| No direct stripes before the first chunk of a player that fetches, and ticks of 10 ms for its window | 6 | 85% |
| The final version, which waits for fewer trains from a busy edge | 9 | 84% |

Of 39 schedules whose highest rendition stops on a full system, 13 broke `below_entitlement`. With the earlier listing it
was 14, and 6 once a restored player also kept its fog nodes. The listing stays because
`transient-joins-in-long-rendition-outage.toml` missed its limit by 0.2 s before these two changes.

## What did not work

| Attempt | Result |
|---|---|
| Reserving less for a restoration, because the player keeps its fog nodes | 4 of the 39 were late instead of 6, but 90% of their viewers had no skip instead of 95% |
| Counting the feeds of a track that nobody is entitled to as free | It ended one wait of 24 s, and changed no count. Both are in [restoration.patch](restoration.patch) |
| Repair timeouts 60 ms longer on a narrow line; a measurement from 8 or 3 stripes | No gain, or a loss |
| A verdict only after 1.1 s unless the line is evidently unshared, to tell it from a slow edge | Two viewers on one line skipped. It now applies only to bursts of 2.5 times the received rate |
| Failing a probe on the loss of live stripes | That loss shows a chunk too late. Trains that arrive in part show it at once |
| Deleting the second confirming train, the two rules for a player without sources, the exception for loss on a known narrow line, and the offer from a fresh position | Of 740 schedules, 139 severe ones were worse and 93 better, though that version had a further bug. Two viewers on one line skipped. They stay |
| Deleting the deferral of switches and the reservation for catch-up | Three tests of skips fail. They stay |

## Not solved

- With keyframes 2 s apart, an edge that has room for a few streams needs up to 20 s to restore a full system (8002354).
- A player that stays within 0.3 s of its deadline declines its restoration. Taking it cost on-time chunks in overload.
- An edge that slows down needs up to half a second to say so, and a few viewers blame their lines (9200919).
- Browsers on lines below 0.5 Mbps skip or go one rendition too low. Their handshakes and headers probably take much of the line.
- A second viewer that joins a shared line still causes a skip in 1 of 16 trials.
- `admitted_during_overload` (8004118), `bandwidth_not_kept` (8001343) and `join_took_withdrawn_room` (8008706) were not traced.
