# With half its CPU time, an edge can deliver under 45% and delay its feeds

Status: open. Area: Delivery.

**Found by** [`make bench` on an AMD EPYC](../edge-request-cost.md#results). Under match day's load, two runs delivered 71% and 44.5%, at a feed p99 of 241 and 782 ms, and recovered in 0.8 and 3.7 s.
`7025f2c6` delivered 73% at 114 ms in one run. Without repairs, that commit delivered 35% and a later one 31%.

**Cause.** Not established. A cheaper edge gets less: 2.3 cores in the worst run, against 2.6. The role's thread also no longer helps with feeds while input waits, which is the likelier cause of their delay.

**Fix.** None was tried. The first to try is to let feeds continue a time slice in `EgressQueue::start_destination` although the sending threads are behind, as they did at `7025f2c6`.

**Test.** `test_edge_with_half_its_cpu_time_carries_match_day` is expected to fail in some runs. It needs 24 idle cores, so it is skipped without `FOGRELAY_TEST_FULL_SITE=1`.
`test_edge_with_half_its_cpu_time_delivers_40_percent` would fail at the figures without repairs.
