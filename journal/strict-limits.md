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

## Margins

The tests ran one to three at a time on three cores, and six at a time on all 32, beside builds and simulations at a load of 50 to 90.
No miss lacked evidence. These limits were the closest:

| Limit | Measured | Delay of the host, s |
|---|---|---|
| 2,500 ms from camera to screen in a step down | 1,756 to 2,453 ms in 9 runs | 0.19 to 1.59 |
| A median of 500 ms for a change of match | Missed in 4 of 6 runs on three cores, and met in the one on all cores | 0.53 to 1.10 in the misses, and 0.43 on all cores |
| 25 ms for the household's packets | 2 to 22 ms | 0.08 to 0.34 |
| A silence of 1.5 s while all servers die | 1.01 to 1.10 s | 0.16 to 0.33 |

So few runs cannot show that an undisturbed host never misses a limit.

## Open bugs

| Limit | Measured | Why it is the product's |
|---|---|---|
| 1% of a core for the portable library | 1.23 to 1.34% in 3 runs, and [0.94 to 1.12%](portable-library.md#cpu-time) earlier | A wait for a CPU is no CPU time |
| Players return to a resumed fog node within 30 s | [2 misses in about 85 runs](intermittent-tests.md#causes) | The players lacked no stripe, so they asked for none |
| Match day is valid on sockets with 167 players for each thread | 221 ms late at p99 on three cores, and 68 ms on 32 busy ones | On its own cores it is 16 to 18 ms late, against 10 ms |

## Limits of the method

- A test's threads also wait for each other, and a busy host nearly always supplies the evidence. The check is strict on a host with free cores.
- A delay shows that the host can have caused the miss, not that it did.
- A CPU that is slow because its sibling is busy has neither a stall nor a run queue.
