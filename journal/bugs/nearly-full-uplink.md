# A fog node does not yield on a nearly full uplink

Status: open. Area: Delivery.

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

`test_household_flow_waits_under_25_ms_on_a_barely_overloaded_link` is expected to fail in most runs.
