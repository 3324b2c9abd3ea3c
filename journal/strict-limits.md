# When a real-time test may miss a limit

**Decision.** A miss fails, unless the host has withheld 0.1 s within 2 s of the limit's interval from one CPU, the disk, or one thread of the
test. A limit that the product misses by itself is an open bug, and the test fails unless the known issues name it.

## Problem

`check_strict_limit` reported every miss as an expected failure. Only the excuse of chunks measured a stall. A regression of any of
about 25 other limits would have passed CI.

## Options

| Evidence | Result |
|---|---|
| None, so that every miss fails | Sockets mode ran 32 ms late on busy cores, against 10 ms, with nothing wrong in the product |
| The [stall monitor](host-stalls.md) alone | It does not see a run queue, because its probes have a real-time priority |
| The host's load, or `/proc/pressure/cpu` | Not tried: builds at a low priority raise both without delaying a test |
| **Each thread's run-queue time from `/proc/PID/task/TID/schedstat`, four times a second, and the stall monitor** | Chosen. One thread of that run had waited 0.8 s within 2 s |

The threads are those of the pytest worker and its descendants. The product's handshake threads do not count, because it lowers them on purpose.
For the two limits below 0.1 s, the harness's lateness and the household's delay, a delay as long as the miss suffices.

## Limits of the method

- A test's threads also wait for each other, and a busy host nearly always supplies the evidence. The check is strict on a host with free cores.
- A delay shows that the host can have caused the miss, not that it did.
- A CPU that is slow because its sibling is busy has neither a stall nor a run queue.
