# `preflight` and `status --fail-on-critical` passed when viewers could not play

Status: fixed. Area: Operation.

**Found by** model testers, and by a code review of every alert and every cause of a denial or a stall.
[What the checks before kickoff see](../kickoff-checks.md) has that review.

| It passed although | Cause | Now |
|---|---|---|
| No edge had a login key (`preflight_passes_without_login_keys.py`) | Only an alert read `login_keys_failing` | Critical, by the new metric `login_keys` |
| The edges knew one of three origins (`preflight_passes_with_outdated_origin_list.py`) | Nothing compared `origin_peers` and `origin_edges` with the ready servers | "Failover is at risk" |
| A track had 1.75 times its rate for under 30 s (`preflight_accepts_excess_rate.py`) | The alarm compares the mean only after 30 s | `preflight` also uses the mean so far |
| The rollout was 0, and there was no CDN | It was a note | Critical for MPEG-TS |
| Only 25 of 30 viewers fitted at `edge_margin = 0.3` | The model used the default settings | Edges report their settings |
| A site that no home knew was counted, also by `drain` (`drain_counts_unannounced_site.py`) | Only readiness was checked | The oldest list of sites in use decides |

It also failed wrongly. It sent its credential to packagers, which take none (`preflight_fails_with_a_packager.py`), and required capacity for all
of `--viewers` during a rollout.

**Tests.** `KickoffTest`, `test_rollout_needs_a_cdn`, `InputMonitorTest.FirstSecondsAboveTheDeclaredRateRaiseOnlyTheEarlyAlarm` and
`test_preflight_passes_with_a_packager`.
