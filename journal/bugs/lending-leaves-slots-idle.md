# Lending leaves up to 5% of a full cluster's fog slots idle on some seeds.

Status: open. Area: Delivery.

**Found by** `test_pools_lend_all_slots_where_the_viewers_are_at_other_sites` ([saved-schedules.md](../saved-schedules.md)). Its original form, on seed 1, was a strict expected failure,
and passed without a fix after messages had changed.

**Measurement.** Of the seeds 1 to 30, nine miss the limit of 99.5% with 0.4.0, and nine after it. The lowest shares are 97.0% and 95.5%.
Among the test's ten seeds, the misses moved from 1, 2 and 5 to 3 and 4.

**Cause.** Not traced.

**Test.** `test_pools_lend_all_slots_on_every_seed`, a strict expected failure, applies the same limit to each of the ten seeds. It replaces the test of seed 1.
