# A full-size edge with half of its CPU time delivers a fifth of its load

Status: fixed. Area: Delivery.

**Found by** a code review of [the measurements](../site-cores.md#half-the-cpu-time) (K6). With 600 fog nodes
instead of 4,000, one run delivered 53%, so a small site does not show it. The full size was not repeated.

**Cause.** Control messages and feeds take most of a core whatever is granted. The capacity estimate is in bytes, and a
byte of a feed costs six times as much as a coalesced one, so the estimate settles near the feeds' rate.

**Fix.** [Four feedback loops](../edge-cpu-shortage.md) were removed. The same case then delivered 77%.

**Test.** `test_edge_with_half_its_cpu_time_delivers_40_percent` runs the benchmark that showed it. It needs 24 idle cores, so it is skipped without
`FOGRELAY_TEST_FULL_SITE=1`. `RefusesRepairsAndKeepsEveryGrantWhileCpuTimeIsShort` and `RefusesAGrantForARenewalIntervalWhileCpuTimeIsShort` test the rules.
