# Joins on narrow lines that are distant or shared

## Problem

Mild schedules broke `timeliness` because of single viewers on narrow lines, and a tester's distant viewers skipped. Four of 97 mild schedules with
a ladder and slow lines were traced. Three of them had a [killed predecessor's stream](bugs/predecessor-stream-congests-line.md) on the line.

To count such failures, we ran scenarios with only narrow lines: 50 or 60 viewers on 0.3 to 1.8 Mbps, a ladder from 1,000 kbps, and a new
session every 12 to 15 s. With polite leavers and access RTTs up to 60 ms, none of 406 sessions skipped. With silent leavers 10% did,
and with RTTs of 150 to 350 ms, 25%. All figures are from the simulator.

## Distant lines

Traces showed four causes.

| Cause | Change |
|---|---|
| The request window is the line's bandwidth-delay product. An edge sent all of it at once into a queue of 100 ms | **Pacing.** A token bucket issues the requests at the line's rate |
| At an RTT of 300 ms, a chunk is due at an age of 1.3 s. Two edges then sent each chunk, which halved the line and kept every chunk due. The queue was too short for its delay to make them refuse | **Backlog.** While the home edge answers, the request to the second edge states how long the line needs for two copies of all that is missing |
| A train whose tail was dropped ended only by its timeout | **Early verdict.** It ends once its stripes have stopped |
| Only one chunk was requested before the first one played, which cost a round trip | That limit is deleted, since pacing replaces it |

| 306 sessions | Sessions that skip | Skips |
|---|---|---|
| Before | 78 | 460 |
| Pacing alone | 41 | 190 |
| Backlog alone | 76 | 240 |
| Early verdict alone | 73 | 305 |
| Pacing and backlog | 37 | 92 |
| All four | 21 | 36 |

A bucket of at least 80 ms was worse. Stating the backlog to the home edge too gained nothing. Pacing at the edge would also cover the guard's
requests, but needs a new field to exempt the trains, and was not built. A request to the second edge is still made for every due chunk.

## Shared lines

A train passes the queue back to back, so it measures the whole line. The player took a rendition for all of it, and got half.

| 800 sessions with silent leavers | Sessions that skip | Skips | Other violations | Mean kbps |
|---|---|---|---|---|
| Before | 77 | 407 | 5 | 533 |
| The changes above | 67 | 327 | 6 | 531 |
| And a faster verdict during playback | 61 | 304 | 5 | 527 |
| Instead, half the estimate after a wait of 35 ms behind other traffic | 31 | 151 | 2 | 466 |
| The same from 20 ms (chosen, and then reverted) | 22 | 119 | 1 | 451 |

The faster verdict was our first guess. It comes 1.2 s after the join at best, and a more eager version broke `rendition_lowered` two to three times as often.
`CrossTrafficMeter` decides before the first chunk, from the part of a status's queueing delay that the player's own packets do not explain.

**Cost.** Such a viewer plays a lower rendition until its probes pass. On unshared lines with up to 10 ms of jitter, the mean rate fell from 577 to 568 kbps.
A narrow line with over 20 ms of jitter can start a rendition or two too low.

**Reverted.** That cost broke a promise: with 20 ms of jitter, `test_control_traffic_keeps_no_viewer_below_its_entitlement` failed on 12 of 12 seeds, and on none without the meter.

With 80 browsers on 150 to 350 kbps and 20 ms of jitter, skips fell from 946 to 693, but switches rose from 10 to 47, and four viewers broke `rendition_lowered`.
A threshold of 35 ms did not remove those violations.

Of 51 new mild schedules with a ladder and slow lines, 8 broke `timeliness` before and 6 after. Two of the six are new. The traced ones have a predecessor beside
the lowest rendition, or TCP at 208 kbps, where the first train takes 1.1 s. Policed lines keep their earlier requests: with the changes, one of their tests skipped a chunk.

**Not built.** A sender could stop at an ICMP port-unreachable error. That would remove the cause where hosts and NATs send one, but it needs
`IP_RECVERR` on the edges' hot path, and a forged error would stop a live viewer's stream.
