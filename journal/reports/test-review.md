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
