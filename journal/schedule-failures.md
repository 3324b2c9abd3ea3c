# The frequent failures of random schedules outside the skip log

## Problem

In the first 3,100 schedules from seed 100,060,000, 23 mild and transient ones broke `timeliness`, 16 broke `rendition_lowered`
and 19 `join_unanswered`. We listed each failure's skipping players with their lines and events before tracing any. That left a few
causes. All figures are from the simulator, and the classification is model-labelled.

## A narrow line was never measured

Most mild failures had a viewer on a line below 450 kbps. Its queue of 100 ms passes two to four stripes of a packet train, and the
measurement needed five. After four trains the player took the line for an ample one, subscribed to the highest rendition, and skipped
for 2 to 10 s. It now takes the rate from the two shortest gaps, of one train or of two, if they agree within 15%.

| 576 joins on lines from 1.25 times the lowest rendition, seeds 101400000 to 101400023 | Viewers that skip | Skips |
|---|---|---|
| Before | 68 | 1,657 |
| After | 29 | 718 |

All but one of the rest play 125 or 250 kbps on lines below 1.7 times that rate, where headers add up to 38%, and statuses and a browser's
handshakes take the remainder. The first version had a bug: a player that defers its input can read live stripes between an announced
raise and the request of its train, and their gaps passed for a line of 1 Mbps. A verdict now needs two stripes of the train itself.

## A step down in a short outage caused the skips

[short-outages](short-outages.md) tried a dozen changes to the recovery, without a gain on new schedules. Turning the step down off
removed nearly all skips from five failing schedules: 22 instead of 646 in 15 runs. Every source that fell silent counted
as lost for 4 s, even if it answered or had returned. The whole audience then switched, and its fetches and the new feeds took the
edges' capacity just when the backlog needed it. We let a loss count only while no *intact* source makes up for it: one that is live, or a
suspect that has answered or has had no time to.

Throttled nodes answer and return too, and their players must step down. These ways to tell them apart were tried:

| A source is not intact if | Short outages | A third of the nodes throttled |
|---|---|---|
| No further condition | Nearly no skips | 12% of the viewers skip |
| It has been lost more than once | 4 of the 6 worst new schedules still fail | Unchanged |
| It has had two gaps in 1.5 s | 3 of 6 | About unchanged |
| The same, and its newest stripe followed one (the best) | 2 of 6 | 29 skips in six runs, against 14 |

Waiting only until the supply is complete again made it worse, because the same players then switched later.

| 48 new transient ladders with partitions or pauses, from seed 101402000 | Failed | Skips | Viewers lowered |
|---|---|---|---|
| Before | 6 | 733 | 814 |
| After | 2 | 158 | 104 |

One of the 48 became clearly worse, with 103 skips instead of 17. A short drop of the path MTU (schedule 100060169) still causes a step
down, because small chunks pass it and leave several gaps. So does an outage in which the nodes cannot answer.

### The change was reverted

Commit 57057a07 has it. The full tests then showed its cost in a power cut: 35% of the fog nodes die on four small edges with `low_delay`.

| 60 seeds | On time |
|---|---|
| b6db2d19 | 99.92% |
| With the change | 99.86%, and 98.2% in the worst seed |
| The same build, counting every loss again | 99.93% |

Fewer players stepped down in the two worst runs. We suspect that a replacement makes up for a loss although it has no capacity to spare. With the change,
`transient-fog-cpu-limit` also failed on 6 of 18 seeds, against 1 at b6db2d19. A power cut matters more than a short outage, so the change was reverted,
and short outages still cause skips on a full ladder. The next attempt should let only the lost source itself cancel its loss.

## A step down without a shortage

With keyframes 0.5 s apart, the hold delays no chunk by 1 s, and the edge's queue alone made players step down. That rule now also needs
a refusal or a delay of the player's own. In 16 runs of four scenarios, 14 broke `rendition_lowered` before and none after. Schedule
100060169 has about 100 skips instead of 25, because its players switch later.

## The previous audience counted as restarts

A viewer that joined the next match within the grace period took over its own earlier session. It kept the priority of a restart for as long
as it waited, and a restart may use the reserve and ignore other edges' deficits. After a break of 0.2 s, schedule 100061559 admitted 22
viewers to a supply for 19, and three never played. Such a viewer is now a first join. In four seeds of that schedule the skips fell from
1,041 to 0, and the second match has as many viewers as the first, where it had a tenth more.

## The last chunks after a short break

Edges repaired the last chunks of a match only during the break. Afterwards they ignored a channel that had only that match's lease.

## Not fixed

- [A killed predecessor's stream](bugs/predecessor-stream-congests-line.md) caused all three timeliness failures of 100 new mild schedules with ladders and slow lines.
- [Unanswered joins](bugs/lossy-browser-join-unanswered.md) remain the most frequent failure of severe schedules.
