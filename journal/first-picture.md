# A picture at once

## Problem

`join_ms.first_play` on `match-day.toml` had a p99 of 0.8 to 0.9 s with keyframes every second, and of 1.4 to 1.7 s with keyframes every 2 s. The target is
0.5 s for the former. An edge named a past keyframe only if the next one was over 450 ms away, by a guess from the last interval.

These phases are from a trace of 1,019 joins with keyframes every second, as p50 and p99 in ms. The keyframe hold adds nothing, because it begins after the first chunk.

| Joins | Until the admission | From it to the first chunk | To the whole keyframe |
|---|---|---|---|
| All | 375, 864 | 108, 746 | 207, 1,075 |
| The 49% that started at a past keyframe | 378, 841 | 60, 312 | |
| The others | 373, 887 | 310, 980 | |
| Lines below their rendition (2%), in a run of 200 such lines | 680, 1,098 | 959, 1,637 | 1,007, 1,703 |

**The limit.** The first chunk takes one round trip and its own transmission: 50 ms for a television, and 120 ms for a phone. A slow line needs three round
trips of about 100 ms (the measurement, the offer and the request) and two chunks of 80 ms, which is 460 ms. Those lines are 2% of the audience, so the p99
is about their median. With keyframes every 2 s, three joins in ten find a keyframe that they could not fetch by its deadline, and wait for up to 0.6 s.

## Design

| Change | Its own effect, on one seed |
|---|---|
| The edge names any keyframe up to 0.7 of the deadline old. The guess is deleted | In the first 36 s, p50 58 ms and p99 385 ms. Slow lines gain nothing |
| A backlog above 0.5 s may use only capacity that later joins cannot take | Without it, five unit tests with small edges skip: the next join took the spare capacity |
| No catch-up while the edge lacks CPU time, or has a request surge | Not measured by itself |
| The first chunk is requested alone and once, and a slow line switches at the same keyframe | Slow lines: p50 959 to 500 ms. The whole keyframe takes a second round trip on other lines: p50 75 to 120 ms |
| The backlog is judged by the first train's rate, even if its spacing is irregular | Without it, a line of 6 Mbps took a backlog of 1 s and skipped: 13 of 40 trials on a shared line failed, and 3 with it |
| One request names up to three chunks, as the line's rate allows | With a limit of ten, requests fell from 3.17 to 2.88 per viewer-second. Three is what `CatchesUpWithoutOverflowingTheDownlinkQueue` allows |
| An urgent retry stays at the home edge until the other edge's channel is open | Traces showed retries that waited 0.7 s for a handshake. Not measured by itself |
| A start whose first chunk is missing at 0.75 of the deadline is given up | An edge that was saturated during the power cut sent no catch-up for 0.9 s. The three seeds had 5, 5 and 11 catch-up skips, and then 0, 0 and 2, with other changes of the roles in between |

## Results

In the simulator, on seeds 5101, 5102 and 5103. Before is 7025f2c6. After is 4ead318c, which also has other changes of the roles.

| `match-day.toml`, scale 0.25, keyframes every second | Before | After |
|---|---|---|
| First play p99, ms | 818, 888, 907 | 603, 655, 489 |
| Carried | 996, 998, 998 | 997, 999, 998 |
| Played share in the 11 s before the cut, % | 95.5, 88.5, 91.9 | 95.4, 88.6, 92.3 |
| Played share in the report, which is of one second, % | 79.8, 89.3, 90.7 | 81.3, 88.6, 87.5 |
| Without a skip, % | 99.9, 100, 100 | 99.9, 100, 99.9 |
| Skipped catch-up chunks | 0, 0, 0 | 0, 0, 2 |
| Requests per viewer-second, mean | 2.76, 2.53, 2.48 | 2.56, 2.36, 2.38 |
| The same in the worst second | 6.04, 4.65, 4.61 | 5.29, 6.07, 6.82 |

The target is missed on two seeds. In a trace of seed 5103, 9 of the 13 joins above 0.5 s had slow lines, and the median of all was 62 ms.

| Other cases | First play p99 before, ms | After | Also |
|---|---|---|---|
| Keyframes every 2 s, scale 0.1, two seeds | 1,717, 1,445 | 1,230, 1,227 | The same carried, and no skip. The played share before the cut fell by 1.7 and 1.1 points |
| The servers' CPU budget, scale 0.25, keyframes every second, the first 36 s | 815, 743, 790 | 599, 609, 615 | Carried within one. One viewer skipped. The wait's p99 rose from 0.96 to 1.13 s |

Of 90 new random schedules, two fail, and both fail before the change too. A kickoff that is four times as steep saturates the edges with catch-up. No viewer
skipped in it, and the p99 stayed at 0.9 s.

## What the full test suite found

`edge-only-surge` carried 454 instead of at least 471. Long backlogs saturated the edges, and viewers without fog nodes then took the reserve. A long backlog
is now granted only while no join waits, and earlier ones will be sent within 100 ms. On seed 2, 389 were admitted without this rule, 447 and 430 with each
half, 494 with both, and 497 before the new start. With it, the first 36 s of `match-day.toml` have a p99 of 443 ms on one seed. The results above precede it.

**Open.** In the scenario of `test_control_traffic_keeps_no_viewer_below_its_entitlement`, a slow line stays on the lowest rendition on 11 of 54 seeds, and did on
5 before. Carried viewers rose from 37 to 42. No single rule of this entry explains it: without the rule for urgent retries, it is 8 of 54.

## What failed

- **Any age for a slow line's switch.** With keyframes of up to 1.26 s and no limit on the backlog, 10% of the slow lines skipped. All chunks behind an old
  keyframe become due at once, and their requests overflow the line. The limit is 0.9 s.
- **Cancelling the start, and asking for an offer at the cancelled keyframe.** The player rejects an offer for a subscription that has not started.
- **The old first window.** It requested up to five chunks, and the first of them twice. On a slow line they displaced the train, so the measurement failed.
- **Recording the train as the first chunk's request.** A lost stripe then waited for a timeout, and the phones' p90 rose from 141 to 232 ms. Now the request that
  follows the measurement names it.
- **Assuming that two later joins take the spare capacity.** Ten joins at once on an edge without fog nodes still skipped.

Not built: sending the first chunk with the admission or the offer, which would save a slow line up to two round trips. The player would have to keep stripes that
overtake the message that names their track.

## A change of match

In Chromium on real processes, from the choice in the menu to the first frame. There were ten matches of four renditions, from files with keyframes every second,
24 fog nodes and 10 other viewers, all on two cores. Each figure is the median of 15 changes, and the runs alternated.

| Before | After |
|---|---|
| 876 and 852 ms | 102 and 359 ms |

The remainder is the decoder's need for two or three chunks, which last 250 ms each at these rates. With 40 encoders, 60 fog nodes and 28 viewers on the same two
cores, the median was still 765 to 935 ms, and about half of the joins waited for a keyframe. We suppose that the lack of CPU time is the cause, and did not trace it.

The CMAF page now keeps its gateway, and loads the new manifest. Six changes between DASH and HLS took 64 to 181 ms, with a CDN on loopback. DASH at first took 1.2 s,
which we blamed on the gateway. The test's MPD named an unreachable time server, and Shaka Player repeated that request. Without a CDN, the picture still starts
2.5 s after the first chunk.
