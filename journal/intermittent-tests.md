# Intermittent tests

## Problem

`.ci/run` failed twice, in different tests, on commits that had passed it. With 200 real-time tests, each must fail in
fewer than 1 of 4,000 runs for CI to fail in fewer than 1 of 20. Repetition alone cannot show that. This entry covers
the tests without a browser; [host-stalls.md](host-stalls.md) has the earlier causes.

## Methods

| Method | Result |
|---|---|
| Repeat the real-time tests with 16 workers on 10 cores, six times as dense as in CI | Found most causes. The counts are below |
| Record the duration of every wait and both operands of every passing inequality | Found one cause before it had ever failed |
| Repeat the 66 unit tests that use time, threads or sockets | 25 times in the plain build: no failure. 40 times under the sanitizers, 16 at a time on 4 cores: two tests failed |
| Read every test | Found five narrow races, and none of the causes that repetition found |
| Repeat a failed test | Not used: two of the causes were faults of the product |

## Causes

| Test | Failures | Cause | Change |
|---|---|---|---|
| Session records after a pause | 1 of about 120 | **Product.** Another edge named the lost chunks before the home edge's reset arrived, so the player sent its skip count on a closed channel | A reset restores the unacknowledged counts, and counts wait for the end of a handshake |
| `play` without an edge | 1 of about 30 | **Product.** "No video" came 3 s after the last chunk, and "servers do not answer" 3 s after the last answer, which was 26 ms later | An admitted player reports unreachable servers after 2.6 s |
| The owner's controls | 2 of about 85 | No player returned to the resumed node within 30 s. A quarter of the runs took 13 to 18 s. In 10 slow runs of 40, the other nodes already gave the players all needed stripes, and in the 4 without a return also all extra ones. No player lacked anything | A new player must use the node |
| Mapping to another port | 1 of about 25 | Two threads of the mock gateway overwrote each other's change | A lock |
| The household's delay | 2 of 16 runs, on saturated cores | In one, the node had 31 subscribers instead of 24, and p95 was 36 ms instead of 14. In the other, the players starved | Runs alone |
| The documented encoder's contract | 1 of about 20, on saturated cores | The origin measured a burst on all three renditions, as from an encoder that catches up | Runs alone |
| Event loop: input before a timeout | Within 40 | The pause preceded the loop, so the test required 100 reads in 2 ms and tested no pause | The loop itself pauses |
| Event loop: timeouts in a flood | Within 40 | It required 100 echoes in 20 ms | The timeout starts at the 100th |

By reading or from the margins, without a failure:

- `wait_for_log` failed if a process wrote the text and exited between the read and the poll.
- A killed process counted as ended while its other threads still held its ports.
- The etcd unit tests released an ephemeral port before etcd bound it.
- `set-rate` refuses a rate only after the origin's first measurement.
- The node with a quota had subscribers for only 2 s, in which the test had to poll.
- "62 s" of playback, counted in bytes, took 72 s of the origin's retention of 75 s.

`make test` then ran CPU-bound tests first, then real-time tests with four cores each, then those marked `idle` one at a
time, and the linters started after the last real-time test. [Priorities](test-time.md) later replaced those phases.

## Wrong guesses

- The lost skip count first looked like a fault at the change of the minute. 114 more runs and 192 pauses passed. Only
  stopping some edges for 100 ms as the players resumed reproduced it. Restoring the counts at a reset was not enough: a
  handshake keeps only its last three messages.
- Delaying "No video" to 3.5 s would have changed a limit that two unit tests check.

## Measured

On eight successive commits, at a load of 25 to 220 on 32 cores:

| Tests | Runs | Failed | Last runs without a failure |
|---|---|---|---|
| About 140 real-time tests without a browser | 31 | 5 | 13 |
| About 190 real-time tests, with browsers | 8 | 3 | 3 |
| `idle`, the last 10 runs at a real-time priority | 14 | 3 | 10 |
| Routers | 6 | 0 | 6 |
| Sanitizers, end to end | 3 | 0 | 3 |
| Fuzzers, on the first commit only | 38 | 0 | 38 |

One failed run was at a load of 450, where two ingest tests also lost data. Sixteen runs without a failure bound the
rate only below 17% at 95% confidence, so these counts do not prove the target of 5%.

## Remaining risks

- Sockets mode is invalid if its harness runs 10 ms late at p99. `smoke.toml` runs 4.1 to 4.7 ms late with free cores,
  and was invalid in 3 of 3 runs beside other tests on 10 cores.
- libFuzzer's runs differ despite their seed (6,168 to 6,394 inputs), so any run may find a new fault.
- The build downloads Debian sources and npm packages, also in `test_installation.py`.
- A fog node does not yield while its uplink is nearly full without a standing queue. Its bursts probably caused the
  36 ms above.

## A break shorter than the buffer

`test_statistics_outlive_the_match` once read 4 played chunks both before and after its break. The page's description showed that it
was still at the end of the first match's buffer, which counts as `playing` for 1 s. The test now also waits for the count to change.
Its assertions are the same.

## A new machine

Three tests failed in the first run on a new machine. One had [lost its port](bugs/chosen-port-is-taken-before-bind.md). The other two
were **the product's:** [a disk stall of just over 1 s lost video](bugs/disk-stall-loses-video-silently.md), and the tests could not excuse
that loss, because the origin did not log it.
After both fixes, one run of the real-time tests with six workers, at a load of 50 to 90, had 641 passes, 6 known bugs and no failure.
It omitted `test_installation.py`.
