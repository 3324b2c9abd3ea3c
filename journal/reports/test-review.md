# Second review of changed tests

A reviewer who wrote none of the changes read every changed or deleted test, floor and checker rule since `bb1ba53`, and
the commits `cac1207` and `1a0747e`. Where a limit or a workload had changed, the earlier one was run again.

## Weakened

| Test | Change | With the earlier version | Now |
|---|---|---|---|
| Floor of `fog-short-of-cpu` | Viewers without a skip: from 0.75 on one seed to 0.7 on the mean of three | **Seed 1 fails** with 0.715. Seeds 2 to 6 give 0.748 to 0.823 | 0.75 on the mean of seeds 1 to 3, which is 0.770 |
| `ProbesRaiseTheLimitToWhatTheLineSustains` | Lost the case of a 1 Mbps line that becomes a policer of 1.8 Mbps | **Fails**: the limit is lifted, where 1,200 kbps is right | Fixed, and tested by `SlowLineThatBecomesAPolicerRisesOnlyToWhatThePolicerPasses` |
| `TwoViewersShareOneLine` | From 16 trials to 2 | **1 of 16 fails**: on 7.5 Mbps, with the second join at 4.55 s, the two play 3.6 Mbps, and 3.75 is required | Open. All four line rates run again, at one join time |
| `FindsTheDeliveredRateDrainsItsQueueAndRecovers` | 5 s to detect a shortfall, not 3 s | The shortfall of 20% fails, which is the cost of ignoring short CPU faults | 3 s for the other four cases |
| `LatenessLowersTheLimitOnlyIfTheLineIsItsCause` | 3 s, not 2 s | Passes | Restored |
| `DistantPlayerDoesNotDuplicateTheBacklog…` | Counted only the home edge's repairs | 966 repairs, against a limit of 360. `DeadlineGuard` asks a second edge by design | The total has a limit again, of 1,080 |
| `RaiseIsRevokedForJoins…` | 20 joins, not 12 | The revocation holds. The twelfth now gets the lowest rendition, by design | 12 joins, and then 8 more |
| The demo's surge | The demo has a forecast, so nothing tested the warning "New viewers wait" | | A unit test |

## Justified by a change of design

- With a forecast, the checker takes a viewer's entitlement from the edge's admission message, and no longer from the first
  track played. It therefore cannot tell that an entitlement is too low. Without a forecast, the rule is unchanged.
- The checker has new excuses for new faults: a stopped rendition, a player that lacks CPU time, and a lost step of a
  browser's handshake. The skips and lowerings that they excuse are counted.
- `random_scenarios.py` excuses `timeliness` if only viewers on lines below the lowest rendition are late. None of the 83
  saved schedules needs that.
- The tests of `CapacityLedger`, `Vacancies`, urgent stripes, `choose_repair_edge` and the slow-link detectors went with
  their code. Those of `Ledger`, `DeadlineGuard` and `LinkEstimator` replace them. The expected values of the admission
  policy, the rendition mix and the ladder model follow the new entitlements.
- Key rotation and enrolment, the eviction of idle HTTP connections, the limit on TLS handshakes, host names in the
  configuration, signed overflow URLs and the ids of date ranges test their new behaviour as closely as the old.
- `cac1207` runs the browser's fog tests alone, with unchanged limits. They no longer cover a browser that lacks CPU time.

## As strict, or stricter

- The skip, absence and liveness rules, in the checker and in the independent check. All floors of `bb1ba53` are unchanged.
- The 36 schedules that became files equal the output of the generator of `bb1ba53`, value for value.
- The tests of both link estimators moved to `CapacityEstimator` with their limits.
- The remaining changes follow an interface or add assertions. `1a0747e` only adds a test.

## The DTLS handshake

Read against RFC 6347 and RFC 5764. Roles rely on DTLS for one fact, that the peer receives at its address
(`Path::is_validated`). That holds with a public key, because the client's Finished depends on the server's random. Tokens
and leases stay inside channels, and tickets, tags and signatures are checked as on plain UDP.

- **Fixed:** six hellos in one datagram drew six replies. With IPv6 headers, that is 1.2 times the request.
- **Fixed:** no fuzzer reached `DtlsAcceptor`, a hello without a cookie or the ICE username. `webrtc_endpoint_fuzzer` does,
  and checks the bytes sent to each address and the limit on handshakes.
- **Left:** a forged Finished ends a handshake, where RFC 6347 would discard it. A repeated flight keeps its record
  numbers. A fragmented ClientKeyExchange is ignored, and no alert is ever sent.

Fourteen fuzzers ran for a minute each with the address and undefined-behaviour sanitizers, and found nothing. The new one
fails when the size check of a hello without a cookie is removed.

## Changes after `5f17f50`

Another reviewer, who wrote none of them, read these changes. The earlier versions were not run again. No floor, seed or
saved scenario changed, and five scenarios were added. `random_scenarios.py` and the two earlier schedules of the
independent check are unchanged. `cac1207` and `1a0747e` are covered above, and the tests of the former no longer run alone.

Failed tests are no longer repeated, which is stricter than before. The rule for what replaced that: a measured host
stall may excuse only the chunks whose deadline it overlaps, and no check of bytes, order, logging or durability.

### Looser, and restored

| Check | What it accepted | Now |
|---|---|---|
| `assert_consecutive_frames`, also in the test of corrupt fog nodes | Damaged or missing frames after any stall of 0.5 s, without a logged loss | A skip or a discard must be logged too |
| `assert_decodes` | Any non-fatal decoder error after such a stall | The same |
| The restarted origin's log | After a discard, any bytes in the first 16 packets, and in up to 16 insertions | Every fetched byte is compared |
| The independent check's audit | Leading chunks that are not in the stream, in every part | Only with real video, where the middle of a frame has no index |
| Its required switch reasons | The reason of a session's first rendition | Only switches count |

### Looser, and open

| Check | Change | Remark |
|---|---|---|
| Six cases of sockets mode | An invalid run passes if lateness is its reason, with no limit and no stall | Only `make bench` requires the contract's 10 ms, and CI does not run it. Violations still fail |
| The smoke scenario on sockets | 6 threads, where the default is 2 | The setup changed because the default ran 2.7 s late under load |
| The tests' `Encoder` | It catches up by at most 0.1 s | An easier workload in every run, whether or not a stall was measured |
| The page's displayed delay | Any sample within 5 s may match, where one given sample had to | A figure that is mostly wrong can pass |
| The household's delay | Packets in and after a stall of 25 ms on any CPU are omitted | No minimum share of them must remain |
| `find_contiguous_run`, after an excused and logged loss | For each lost chunk, 64 KiB may be missing and 16 uncompared packets inserted | Neither is tied to the position of the loss. The same holds for damaged frames |
| Skip counters, `gap_ms` and gaps within an epoch | At most what a stall could explain, where 0 was required | A skip at another time of that test passes too |
| Chromium's priority | `keep_priority.cpp` disables its `setpriority`, and real-time tests run at niceness -19 | The browser is not scheduled as a viewer's is. In return, the simulations now run at the same time |
| `LatePlayerReturnsToItsEntitlement…`, which is new | The player is 1.6 s late, where it first was 1.8 s | Beyond 1.7 s a player declines its restoration again, as at `5f17f50` |

[The list of replaced assertions](replaced-assertions.md) agrees with the diff of `tests/e2e` and `tests/tools`. It omits
the priorities, the removed marker `idle`, and the reworded `Track` line of `status`, which is as strict.

### Justified by the contract or by a change of design

- **A departed player's stream counts against its link** for 5 s (`57d6bb9`). The checker itself requires servers to send
  it, and a player that would otherwise skip may move down. Tests show a violation after an announced exit, on a wider link
  and later. As after any link fault, the two rules of restoration then apply only 30 s later.
- **An encoder stall extends the switch time** (`ffd96c9`), by its overlap alone. A player moves back "when it can", and a
  switch needs a keyframe.
- **A ticket that is presented in a new session ends the old session**, in both checkers. The player asks for that, and a
  node that serves only the old one still breaks `fog_stripe_stopped`.
- **A new epoch may follow a stall** in `assert_flawless_playback`. Sequence numbers must increase regardless.
- **The independent check's exceptions apply only to its new parts.** On separate machines, the rules for requests and
  withdrawals cover only browsers and the first player of each machine. A subscription ends with its node's power, and a
  grant that a partition dropped is no admission. A browser's last 2 s need not reach its decoder.
- The expected values of `LowestLimitApplies`, `RaisesLeaveEachEdgeRoom…` and `FewEasyViewersFillSymmetricNodes…` follow the
  new policy and planner, with equal or smaller tolerances. `StoppedRenditionLeavesTheCatalog…` keeps its 2 s for a second stop.

### As strict, or stricter

- The checker's optimizations (`4787761`, `4419444`). `find_next_link_change` has every time-dependent input of
  `is_link_sufficient`, and the losses are sorted by player before they are searched.
- The rewording of `docs/promises.md`, and `DueChunks` in the independent check, which also gains two rules.
- `assert_no_skips`, which excuses each skip by its own deadline, and the page that falls behind in open GOPs.
- The other changes of unit tests follow an interface or add assertions.
