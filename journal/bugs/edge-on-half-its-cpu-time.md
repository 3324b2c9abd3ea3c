# A full-size edge with half of its CPU time delivers a fifth of its load

Status: open. Area: Delivery.

**Found by** a code review of [the measurements](../site-cores.md#half-the-cpu-time) (K6). With 600 fog nodes
instead of 4,000, one run delivered 53%, so a small site does not show it. The full size was not repeated.

**Cause.** Control messages and feeds take most of a core whatever is granted. The capacity estimate is in bytes, and a
byte of a feed costs six times as much as a coalesced one, so the estimate settles near the feeds' rate.

**Fix.** None was tried.

**Test.** `test_edge_with_half_its_cpu_time_delivers_40_percent` runs the benchmark that showed it, and is expected to fail. It needs
24 idle cores, so it is skipped without `FOGRELAY_TEST_FULL_SITE=1`. It has not yet run to its end: on one core of a loaded machine, its clients timed out while they joined.
The simulator cannot show the bug, because it charges every byte alike.
