# Review of the changed tests, checker rules and promises

This review is model-written, by a model that wrote none of the changes. It covers the tests, fixtures, scenarios, checker and docs from `21c79a8d` to `3f16c28e`,
and the tests and scenarios from `05c67c0c` to `21c79a8d`. It rests on the diffs, and no test was run. The last column describes the journal before this review.

## Less strict, worst first

| Change | What is now accepted | Does the journal say so? |
|---|---|---|
| `test_ten_sites.py` (`7325e2eb`, `adb6306d`) | A median delay of 0.55 s instead of 0.38 s, and a p99 of 1.3 s instead of 1.15 s. No expected failure keeps the old limits | [Yes](../regional-cut.md#cost), as the cost of the longer hold. The docs have the new delays |
| `test_repairs_do_not_sustain_the_backlog_of_a_pause` is now an expected failure (`5d228683`) | A backlog of 0.5 s or more at any time before the last sample, where it had to end 8.7 s after the pause. The marker has no `raises`, so it also accepts any exception; the new test shares the fixture and still fails on those | [Yes](../bugs/repairs-slow-the-end-of-a-backlog.md). **But `docs/known-issues.md` omits the bug** |
| Three passing schedules moved to `known-bugs/` (`6fd9a5f6`, `79a5c09a`) | `window_p99_over_3_s` on the seeds 1 and 11 of `transient-fog-cpu-limit`, and `run_p99_over_3_s` on seed 1 (17 and 2 violations); `no_second_edge_asked` in `15003853-seed-2` (15). Seed 1 allows 612 skips, against 534 when it last failed | [Yes](../schedule-failures-after-0.4.0.md) |
| Five passing schedules moved to `known-bugs/` (`1ce83df0`) | `12000078-seed-5` may break `direct_stripe_revoked` twice, which is not traced. The other four pass again and have moved back | [Yes](../saved-schedules.md#after-the-work-on-match-day) |
| `test_regional_cut_causes_few_skips`, a new test (`8537f20b`) | 5% of the viewers may skip. Its first limit was 4%, and 0.4.0 has 0.7% on that seed and phase. It checks only two rules, and is no expected failure although its bug is open | **No.** The commit's message names only another test. The regression itself is recorded |
| `CutoffNeedsTheNonceAndNamesItsTime` | After a denial or an exit from the rollout, the log omits the chunks that became due in the last half round trip and margin. The test is stricter about late replies | [Yes](../bugs/delayed-cutoff-query-logs-cdn-time.md). **But `docs/playback.md` still promises those chunks, and the changelog calls the log exact** |
| `random-13000221` (`1ce83df0`) | 180 skips instead of 155, and `no_second_edge_asked` in place of `too_few_stripes_asked` | The rule, yes. **The limit, no** |
| `random-15005837` | It may also break `no_edge_asked`. Its limits on violations and skips are lower | [Yes](../schedule-failures-after-0.4.0.md) |
| `test_slow_lines_cost_no_more_joins_than_their_entitlements` | 343 to 346 admissions are an expected failure. It required 347 | [Yes](../bugs/full-cluster-admits-fewer-viewers.md) |
| The two tests of a redirect without origins or edges, now one in `test_cdn_clients.py` | The redirect may take 30 s instead of 12 s. The docs state 3 s, and `CdnOfferTest` allows 10 s | **No** |
| `test_restart_on_a_full_disk_loses_no_delivered_bytes` | The SIGTERM case first waits for a delivery file, so it passes without the write at exit. The SIGKILL case is new | **No** |
| `test_replaced_cluster_secret_keeps_the_revocations` | The original case also waits for the origin's copy, so no case stops the cluster right after the confirmed command | **No** |
| Checker: the load of a fog node | A node may shed if its secondary stripes take it over 75%. That matches "needed stripes" in `docs/promises.md`, so the correction is right. The count comes from the player's request and the node's own limit, and not from the stripes sent | [Yes](../bugs/checker-omits-secondary-stripes.md). But "[no limit or exception of the checker changed](../schedule-failures-after-0.4.0.md#method)" is untrue of this row and the next |
| Checker: an unlogged chunk between two accounts | It no longer counts against `timeliness`, like a logged one. The correction is right, and `skip_not_logged` is unchanged. No figure counts this use of the exception | [Yes](../bugs/checker-counts-chunks-between-accounts.md) |
| `ChannelTest`'s oversized message | It expects an abort, and no longer checks that nothing is sent when invariants only log | No |

## Weaker promises in the docs

| Promise | What is now accepted | Does the journal say so? |
|---|---|---|
| Revocation, in `docs/viewers.md` | A player that has left the stream serves a revoked account from the CDN for 30 s, or up to 5 minutes, instead of about 6 s. A change in this range introduced that | [Yes](../bugs/suspended-player-misses-revocation.md), with no attempt at a fix |
| The HLS and MPEG-TS clients of `fogrelay play` | While the CDN is in use, they get frames that the origin's signature does not cover, and a change can repeat or omit seconds. They got nothing before | [Yes](../cdn-feed.md#cost-and-limits) |
| `fetch` after the replacement of an origin | It also needs `--allow-incomplete` if etcd lacked a member during the leader's term | [Yes](../election-without-etcd.md) |
| An admitted native player | It gives up its admission while its clients load the video from the CDN, and logs no skip for that time | [Yes](../one-stream-per-line.md#cost) |
| The keyframe hold | 1.2 s instead of 0.5 s from five sites on, so the web page's median there is about 1.7 s against a target of 1 s | [Yes](../regional-cut.md#cost) |
| Confirmed uploads at a lone origin | A crash loses up to a segment. The loss is old, and is newly listed with an expected failure | [Yes](../bugs/shutdown-loses-late-input.md), but under "Status: fixed" |

## As strict or stricter

| Change | Verdict |
|---|---|
| `disable_elections_without_etcd` in the origins' older tests | The same assertions. It shortens the simulated etcd's timeout from 1 s to 490 ms, which the journal omits, so that no vote replaces the failed election. `EpochVotesTest` covers the votes |
| `test_a_server_with_too_few_cores_drops_its_input` | As strict: the same tolerance, now for each resource and over the same servers |
| The `quiet_host` marker on the barely overloaded link | The same limits and workload. `make test` still runs it, but no longer beside other tests |
| `test_native_page_plays_a_limited_rendition_from_the_second_cdn` | Stricter: the redirect must name the working URL |
| `AdmissionControllerTest` | Stricter: joins resume only after a later status |
| The CPU model's handshake quota; `SimulatedElection::is_degraded` | They model the product's changes, and change no cost |
| Four `OpenBug` unit tests, the schedules that moved to `random/`, and `lone-edge-jitter` | Stricter: they must now pass, with the same or tighter limits |
| `test_origin_failover.py`, `test_control_guards.py`, `test_cmaf_players.py`, the bad sector, `SmallCluster::start_origin` | Stricter: further faults or assertions |
| `SiteListTest`'s oversized list; valid key files in `test_deployment_changes.py` | As strict: they follow the limit of 256 KiB, and `deploy`'s new check |
| `test_playing_client_gets_no_ended_playlist_from_the_cdn` | The same assertion. It first reads some video, because the player now reads the CDN only after a chunk |
| The remaining edits | New cases, moved helpers or changed interfaces, with the same assertions |
