# A full-size edge with half of its CPU time delivers a fifth of its load

Status: open. Area: Delivery.

**Found by** a code review of [the measurements](../site-cores.md#half-the-cpu-time) (K6). With 600 fog nodes
instead of 4,000, one run delivered 53%, so a small site does not show it. The full size was not repeated.

**Cause.** Control messages and feeds take most of a core whatever is granted. The capacity estimate is in bytes, and a
byte of a feed costs six times as much as a coalesced one, so the estimate settles near the feeds' rate.

**Fix.** None was tried.

**Test.** None in the suite: the simulator charges every byte alike, and a real run depends on the machine's speed.
`fogrelay-load half_cpu` measures it.
