# A fog node did not yield on a nearly full uplink

Status: fixed. Area: Delivery.

A code review found it (K28), in [intermittent-tests.md](../intermittent-tests.md): one run on saturated cores delayed the
household's flow by 36 ms. We repeated `test_household_flow_waits_under_25_ms_after_three_seconds` once each with the link
90, 94, 96 and 98% full. The node kept 23 or 24 of its 24 subscribers, and the 95th percentile was 15.5, 21.3, 21.9 and 24.1 ms.

A flow of 2.85 to 2.95 Mbps, which just overloads the link, reproduces it: 27.1, 27.3 and 30.1 ms. In a traced run, the node yielded only
after 5.5 to 7 s. The queue exists only during the stream's peak, for under 200 ms of each second. A decrease needs two
delayed probes in a row, a delayed heartbeat and a test, and the queue is gone before the last of them. Two attempts were reverted:

| Attempt, once the estimate is below the cap | 95th percentile at 2.85 to 3 Mbps |
|---|---|
| A delay threshold that is 5 ms lower | 23.9, 13.5, 16.4 and 26.6 ms. Two runs still yielded only after over 5 s |
| A decrease of at least 15% at each short queue, because a burst measures the whole link | 25.5, 27.2, 28.8 and 30.1 ms, and two tests of `SharedLinkTest` failed |

## Fix

Traces of each probe showed four causes. The figures are the household's p95 from 3 s on, at 2.85 and 2.95 Mbps, and each row adds to the one above.

| Cause | Change | p95 in ms | First decrease |
|---|---|---|---|
| None | | 26, 28 | After 9 and 12 s |
| The test's own pause drained the queue, and with it the evidence | A confirmed test of a short queue lowers the estimate at once | 26, 28 | After 0.5 s, and never |
| A failed rate trial queued for 35 ms, about once a second | A trial at 1.16 times the rate precedes the one at 1.35, and raises nothing | 12, 22 | After 2.6 s |
| The second probe came 115 ms after the first, when the peak had ended | It follows the next burst. The scheduler's path needs only half of the threshold | 6 to 19 | After 0.3 to 4.5 s |
| Probes every 333 ms keep their phase to keyframes every second | `PeakDetector` sends one at each peak, if the link has shown any queue | 8 to 16 | After 0.3 to 1.6 s |

Two detectors of the peak failed. A backlog of 60 ms never occurs, because the node empties its queue between the keyframe's chunks. And a modelled link at
the node's mean rate took every burst for a peak while that mean was still catching up with the load. The peak is only 12 to 20% above the other bursts, so the
detector compares the last 120 ms with their own mean and maximum.

The node yields at the stream's first peak, so with a keyframe every 2 s it can take a little over 2 s. Until then it delays the household only at that peak.

## Cost

In the simulator, before and after. Fog traffic is the mean of the last two thirds of a run.

| Scenario, scale, seeds | Carried | Fog traffic in Mbps | Skipped chunks |
|---|---|---|---|
| `match-day`, 0.1, 9101 to 9106 | 399.0, 398.7 | 1,210, 1,208 (each seed -1.4 to +0.9%) | 0, 13 (in one seed) |
| `real-final`, 0.1, 9201 and 9203 | 302.5, 304.0 | 1,276, 1,276 | 340, 12 |
| `real-homes`, 0.15, 9202 | 406, 406 | 1,663, 1,661 | 0, 0 |
| `transients`, 0.2, 9301 | 357, 357 | 1,388, 1,388 | 0, 0 |

Edges receive as many datagrams as before, within 1.5%. Of 90 schedules with `--fault fog_slow` (seeds from 71,000 and 71,100), 4 broke a rule before and 5
after, with 91 and 128 skips, and nodes replaced 13% more stripes. The preliminary trial lengthens a recovery by one trial. Of 30 default schedules from 72,000, one broke a rule in each.

These runs had a version that probed at peaks on every lightly loaded node. It changed the course of `BacklogTest.LossOfMostFeedStripes`, whose uplinks never queue, and four
players starved. A link without a queue now keeps its earlier probes. The final version gave 12.5 to 20.1 ms in nine runs on real processes. On `match-day` with
seeds 9111 to 9114, it carried 398.8 viewers against 399.0, with 1,244 Mbps of fog traffic against 1,245, and 1 skipped chunk against 6.
