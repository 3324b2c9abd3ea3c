# A fog node does not yield on a nearly full uplink

Status: open. Area: Delivery.

A code review found it (K28), in [intermittent-tests.md](../intermittent-tests.md): one run on saturated cores delayed the
household's flow by 36 ms. We repeated `test_household_flow_waits_under_25_ms_after_three_seconds` once each with the link
90, 94, 96 and 98% full. The node kept 23 or 24 of its 24 subscribers, and the 95th percentile was 15.5, 21.3, 21.9 and 24.1 ms.
No run exceeded the limit of 25 ms, so nothing was changed, and no test shows it.
