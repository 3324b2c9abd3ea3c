# Real-time tests on a shared host

## Problem

`.ci/run` failed in two tests on a commit that had passed it 15 minutes before, on 32 virtual cores of a shared host.
Only the end of the output was kept, so one test's name was lost. CI now ends with every failed test, from JUnit files.

## The causes

The guess was that host stalls had caused both failures. That fits one of them.

| Test | Cause | Change |
|---|---|---|
| Origin failover, identified by the files that its last step had not rewritten | The killed etcd member was etcd's leader, so the failover took 1.04 s. After 1 s a player logs a `gap`, by design. No chunk was lost, but `check_record.py` counted the event as a skip, and would have accepted it for an unlogged chunk | A `gap` accounts for no chunk, and the test allows it only directly before an epoch's first chunk |
| Shaper against tbf: 726 and 679 packets | While the kernel does not run, tbf sends nothing and the model does. With tbf and the sender stopped for 0.13, 0.4 and 1 s, the old test failed by 27 to 29 packets | Both are compared on a clock that stops while tbf is overdue. That passes all three, and fails with a model whose rate is off by 4% or whose queue is off by 10% |

Repeating about 200 real-process tests at a load of 35 to 105 found more:

| Test | Cause | Change |
|---|---|---|
| Recovery at the first keyframe after a skip | The bytes were exact, but with frame threads FFmpeg decoded the second intact GOP after the skip wrongly. With one thread it did not | Damaged streams are decoded with one thread |
| `status` on 601 mock servers | The mocks missed the 3 s timeout | They no longer parse requests: 55 ms of CPU a poll instead of 114 |
| The demo's surge | One thread runs all 96 homes, and needs 30% of a core. Confined to 2 busy cores it got 15%, waited 80% of the time in the run queue, and then skipped 173 chunks. The stall monitor does not see such waits | None at first, and later [eight threads](demo-audience.md#running-96-homes) |

By reading: two workers could select the same free port before either had bound it, so ports are now reserved.
Simulations and builds inside tests run under `SCHED_IDLE`. With Linux's autogroups, that ranks only the processes of
one session: it does not protect tests from a build in another terminal.

## Promises that need real time

| Option | Result |
|---|---|
| Longer deadlines | Not tried: the tests would no longer check the defaults |
| Repeat any failure | Not tried: it would have hidden two of the faults above |
| Steal time from `/proc/stat` | Not tried: a total does not tell one long stall from many short ones, and omits the disk |
| **A `SCHED_FIFO` thread on each CPU that wakes every 10 ms, and a synchronous write every 100 ms** | Chosen. The processes under test cannot delay these threads by using the CPU. They could delay the write by saturating the disk |

In 30 minutes at a load of 18 to 105:

| Stalls of at least | 5 ms | 10 ms | 25 ms | 50 ms | 100 ms |
|---|---|---|---|---|---|
| Of a CPU | 1,371 | 162 | 16 | 1 | 0 |
| Of the disk | 113 | 24 | 4 | 1 | 0 |

At first, a failed test was repeated if such a stall of 100 ms had occurred at any time in it. That could hide a fault
which the stall had not caused, so it was removed.

## Excusing chunks

A failure is now final. A late or skipped chunk is excused only if one CPU or the disk stalled for 0.5 s in all between
that chunk's origin time and its deadline. Some minimum is needed, because most windows of 2 s contain a stall of 5 ms.
Pauses of 0.3 s caused no skip in the experiment below, so they need no excuse. No stall of 0.5 s has been measured outside
that experiment. [The report](reports/replaced-assertions.md) lists each assertion.

## Pausing the suite

To find the assertions that depend on a stall, every process of the real-time tests was stopped with `SIGSTOP` at random
times, the stall monitor included.

| Pause | Version | Failed, of 240 |
|---|---|---|
| 0.3 s about every 10 s | Skips excused | 2: the household's delay, and the delay that the page displays. Both were changed |
| 1 s about every 15 s | Skips excused | 45 |
| The same, on 12 cores at a load of about 100 | The origin's logged discards accounted for | 23 |

The guess was that a pause causes skips. Most of the 45 had none: the origin had discarded its delayed input, as it is
documented to do after 1 s, so the output was not one run of the source. The byte check now reads the origin's log too. The
second run showed that an origin may also start a new epoch, which the order check now accepts after a stall.

A pause of 1 s is a fault for the system itself, and these tests can still fail in one:

- Those that expect ready edges at one moment: the end of the warm-up in sockets mode, `drain`, and `status`.
- Page and packager tests whose stream loses its only codec headers, or some frames, in the discard.
- Ingest tests with a shared cluster. An origin that is paused while its encoder is silent discards the next input up to a
  keyframe, even if that arrives seconds later. No stall overlaps that input, so the test rightly fails.
