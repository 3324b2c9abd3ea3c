# Fitting `make test` into 6 minutes

**Decision.** The unit, CPU-bound and real-time tests run at once, at three priorities. No test runs alone, and none was
deleted or shortened.

## Problem

`make test` took 18.7 minutes on 32 cores, in four phases. Most cores were idle in the last two.

| Phase | Tests | Workers | Sum of durations, s | Wall time, s |
|---|---|---|---|---|
| Unit | 1,259 | 32 | 380 | 19 |
| CPU-bound | 391 | 8 | 1,541 | 243 |
| Real-time | 219 | 8 | 2,649 | 385 |
| Real-time, alone | 24 | 1 | 470 | 472 |

The whole suite needs about 61 CPU minutes, or 1.9 minutes on 32 cores. The real-time tests use 25 of them, which is 0.45
cores for each running test. Their 3,119 s of waiting take 3.2 minutes with 16 workers. The longest test takes 102 s.

## Options

| Option | Result |
|---|---|
| All real-time tests in one phase, 14 workers on 20 cores, at the default priority | 289 s instead of 857 s, and all passed |
| **That, with 16 workers and the other two parts beside it** | 231 s for everything. The CPU-bound part ends after 179 s |
| Start the slow tests first | Kept, and not measured by itself. The longest simulations sort last by name |
| One worker for each core; shared clusters; cached media | Not tried: the target was met, and two cores for each test leave slack for a browser's start |
| A network namespace for each worker | Not needed: ports are reserved, and no run had a collision |

## Priorities

`SCHED_IDLE` for the CPU-bound part would protect the real-time tests from it, but not from other programs. Beside a busy
loop, the simulations would also get 0.3% of a core and time out. So root runs the real-time tests at niceness -19, the unit
tests at -5 and the CPU-bound tests at 0. For other users the values are 0, 14 and 19. With Linux's autogroups, niceness
ranks only the processes of one session, and a load in another terminal takes an equal share.

The servers ran their handshakes at niceness 19, which would have been far below the simulations. Those threads are now 19
levels below their own process.

## What the denser runs found

| Test | Cause | Change |
|---|---|---|
| `smoke.toml` on sockets | By default two threads run all homes, and used 36 s of CPU time in 33 s. On busy cores they fell 2.7 s behind | The test uses six threads. `make bench` checks the lateness with the default |
| Falling behind in open GOPs | **Product:** [a seek after a restart of the stream](open-gop.md#seeks) | Fixed, and the test now always reaches that case |
| Eight tests in Chromium, in one run at a load of 95 | Chromium sets its threads' niceness to absolute values, so 113 of 146 ran at the priority of the simulations | A preloaded `setpriority` that does nothing |
| The ingest tests took up to 46 s instead of 10 s | Their encoders had been given the low priority, and x265 ran slowest | They have their test's priority again |

## Measured

Each run was on a different commit, beside builds and simulations in other sessions.

| Cores | Load at the end | Wall time | CPU minutes | Real-time tests that failed |
|---|---|---|---|---|
| 20 | 35 | 7:59 | 102 | 2: the first two rows above |
| 32 | 42 | 3:51 | 61 | 0 |
| 20 | 28 | 9:00 | 80 | 0 |
| 8 | 84 | 18:43 | 85 | 0 |
| 32 | 95 | Stopped at 7:00 | | 8, in Chromium |
| 32 | 40 | 5:11 | 87 | 0 |
| 20 | 79 | 11:53 | 77 | 0 |

The last run passed whole. In the other four without such a failure, two or three saved schedules of the simulator failed
deterministically, because the roles were being changed. These runs therefore do not show ten consecutive passes.
