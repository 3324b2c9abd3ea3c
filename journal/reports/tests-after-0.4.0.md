# Tests after release 0.4.0

Three testers ran the unchanged programs of 0.4.0 as separate processes on a busy host, and a fourth ran the first CMAF fixes (a67e358d). Their reports and
classes are model-written. Figures are measured, and causes were read in the code. Each find has a control run without its trigger.

## The core

Link delay, ext4 on loop devices (power loss, stalls, EIO, ENOSPC), etcd over TLS, and SRT and RTMP encoders. Twelve random runs had 205 players, 448 faults and
228 commands, with round trips of up to 90 ms between origins and 200 ms to viewers. The checker detects 10 of 10 planted faults. About 120 further input faults
were read by hand. No run played a wrong or reordered chunk, or lost a published one.

| Promise | Result on 0.4.0 | Events checked |
|---|---|---|
| Intact frames, in order | Held, but a new term [can start between keyframes](../bugs/new-term-continues-without-keyframe.md) (open) | 866,192 video and 1,624,979 audio frames |
| Rules for each play and skip | Held | 151,469 plays, 507 skips |
| Timeliness | Held without a fault | 3 late plays; 41 of 34,555 samples over 3 s |
| Match boundaries | Held, but `end-match` failed while the leader's disk was full (fixed with [the match authority](../match-authority.md)) | 658 skips, 691 match ends, 702 `ended` events |
| Published chunks are durable | Held, also with lost unsynced writes | 1,003 fetches (5 refused in faults), 167,149 played chunks |
| Waiting, admission and renditions | Held | 205 joins, 328 waits, 246 admissions from the queue, 931 rendition events |
| Recovery after a power loss | Held: the first play after about 0.8 s. FFmpeg's SRT output needs 5 s to reconnect | 8 power losses of all machines |
| Stalls of 0.8 s lose nothing | Held, except with RTMP on three origins | Stalls of inputs, processes, disks and links |
| Failover | Broken by [distant origins](../bugs/distant-origins-elect-nobody.md) and by [a machine's failure](../bugs/machine-failure-loses-frames.md) (both fixed) | 29 faults of the leader |
| Faults of etcd | Held, apart from the known issues. Resuming takes 3.7 s more without etcd | etcd paused, killed and erased |
| Standbys | Held | 2 erased standbys, ready in 4.8 s; 7 faults of the leader's input; disks stalled for up to 90 s |
| Rolling restarts | Held for UDP and SRT. [RTMP omits a frame](../bugs/rtmp-failover-omits-stored-frame.md) (open) | Each protocol |
| Encoders | Reconnection held, with no false takeover. [A restart selected the backup](../bugs/restart-selects-backup-encoder.md) (fixed) | About 40 restarts with 0 to 3% loss; 20 pauses |
| Servers survive EIO and ENOSPC | Held | 373 checks |
| Players' exits and notices | Held | 205 exits, 735 interruptions |
| Access and revocation | Held | 101,548 plays, 16 revoked players, 33 restarts, 36 denials; 8 revocations just before a power loss |
| Controls and drains | Held | 8 drains, 110 checks |
| The match report | [A power loss erased 100 s](../bugs/counts-lost-in-edge-crash.md) (fixed) | 15 reports |
| Sessions | Two accounts lacked counts; no sum was too high | 152 accounts |

The tester judged three further alarms to be the checker's errors: two for a chunk sealed after `end-match`, and one after an `end-match` that had failed.

Leads, neither shown nor refuted:

- `CodecHeaderFile`, `ProgramKeeper`, the edge's `save_stream_names` and a fog node's `store_state` appear to sync on the event loop.
- `KeyWatcher` syncs the audit log before it applies new keys, so a stalled disk delays a rotation.
- Without etcd, a leader that was disconnected for 2 s resumed with a hole in `fetch --output`, although both standbys had that input (one run).
- A standby that loses only the primary encoder for 300 ms may stay on the backup. This was read before [the fix](../encoder-choice.md).
- Not run: permanently slow syncs, clock steps, XFS, and SRT at 20 Mbit/s with Debian's default `rmem_max`.

## Clients and connectors

Five of twelve finds are fixed: [an aborted response to HTTP/1.0](../bugs/cdn-continuation-truncates-segment.md), [a stale verdict](../bugs/stale-verdict-admits-revoked-account.md),
[a subject that matched one word](../bugs/required-subject-matches-one-word.md), a failed request after an HTTP/2 GOAWAY (all requests [now use HTTP/1.1](../bugs/http-client-fails-with-ordinary-servers.md)),
and a TLS handshake for each status 404 (its body is now read; the p99 delay fell from 0.41 to 0.21 s). The other seven are [known issues](../../docs/known-issues.md).

These held: HTTPS sources and CDNs whose workers were killed within growing segments; both pages in Firefox and Chromium through rollouts, breaks, a rotation, server
faults and seven encoder formats; and 10,790 downloads from three packagers through restarts, in which no name had two contents.

Leads:

- While the first packager hangs, nginx retries it about every 13 s, and pages stalled for 2 s at some retries.
- With `key_rotation_interval_ms = 30000`, an admitted page's overflow stopped 14 s into an outage of the edges. It gets the URL only once a minute.
- By the code, the home gateway removes a CMAF source's own `access_token` parameter, and rewrites manifests that have a `Content-Encoding`.
- By the code, a backup CDN's status 200 is sent as the range of a primary's 206 that had no body.
- Not run: `~ServerSocket` under ThreadSanitizer, a change between MPEG-TS and CMAF matches, the library's network changes, the packager's TLS, and the home gateway with JWKS.

## The operator's tools

A cluster from `configure` and `deploy`, with mocks for `ssh` and `systemctl`. All 13 finds are fixed. A [reused machine](../bugs/reused-machine-keeps-foreign-controls.md)
is detected only if a later release than 0.4.0 has used its directory.

These held: leases through 4.6 simulated hours; changes and outages of a JWKS; `drain` of three sites in turn, without a skip; 24 rotations, and one interrupted at each
step; restarts and commands between matches; `switch-encoder` on three origins; and the units' system calls, owners and modes.

Leads:

- Seen once each: a planned `switch-encoder` truncated the primary's last frame, and "Controls differ" named the current one of two sites.
- `fetch` overwrites existing files, and writes `--output` before it fails on an unwritable `--manifest`.
- By the code, after a restore has set `site_list_version` to the time, another operator's directory can never run `set-sites`.
- By the code, `copy-keys` between `configure` and `deploy` removes keys that running services need.
- By the code, a JWKS whose text varies raises `login_key_version` each minute, so all waiting viewers need a new verification at `start-match`.
- Not run: systemd itself, the `.deb` files, `switch-encoder` over SRT, the upgrade from 0.3.0, and most alerts' conditions.

## The first CMAF fixes

The tester found eleven regressions against 0.4.0. Four are repaired: [a playlist's token](../bugs/token-in-query-selects-other-object.md),
[a varying start time](../bugs/pushed-restart-serves-previous-run.md), [slow storage of late input](../origin-with-many-tracks.md) and [an ended period](../bugs/ended-period-is-reported.md).
One is [a recorded cost](../bugs/gateway-serves-previous-run-in-outage.md). Six were open when this report was written, and their files say which have been fixed since: [the packager's end](../bugs/shaka-end-discards-last-segments.md),
[a changed query](../bugs/changed-playlist-query-is-ignored.md), [a cached timestamp](../bugs/cached-timestamp-restarts-source.md),
[a newer initialization segment](../bugs/newer-initialization-blocks-all-segments.md), [an announced period](../bugs/announced-period-displaces-live-segments.md) and
[a clock step](../bugs/clock-step-restarts-source.md). A whole `$Number$` file of 6 s now completes at the gateway after 6.0 s instead of 2.3 s, as documented.

These held: 30 and 160 tracks through kills, lost disks and partitions, where `fetch` equals the input; stalls of `fdatasync` of 0.8 to 3 s; restarts of FFmpeg and
shaka-packager in 11 modes, and eight random schedules, with no segment of another run; and `play --events` after a kill.

## Replaced tests

Each independent check is a code review by someone other than the change's author, without a run of the test. A model reviewer wrote the verdicts from `test_web_player.py` on,
except those on the copier's two successors, the bound on a modified player and overdue reports. It also ran the restored assertions.

| Test | Change | Independent check |
|---|---|---|
| `handle_published_chunk` | Exempts inherited chunks | As strict for an origin's own chunks. Neither version checks that a late inherited chunk is kept from the edges |
| `RecurringNameWithOtherBytesRemovesThePreviousRun` | Needs a requested name with other bytes | Narrower, with no wrong answer found. It does not limit what a false restart deletes |
| `is_readmission_unseen` | Excuses a player's notice after an expiry | **Looser**: no limit on time or count. It should allow one notice within about 1 s of the grant |
| `assert_no_discards` | Allows a new term's logged bytes after a measured stall | As strict without a stall |
| `late_leader_test`, `match_boundary_test`, `match_end_log_test`, `playback_log_test`, `interruption_test`, the checker's `access_test` and `withdrawal_test`, `match_serial_test`, `match_controls_test`, `control_file_test`, `ladder_service_test`, `test_match_breaks.py` | [A match ends at its committed record](../match-authority.md) | Stricter overall. `played_count > 100` and the limit of 4 index queries per minute are restored, and pass. The minimum of 1 query fails, since that player now sends none, so **no unit test covers the backoff**. At cd11eed6, the checker had new exceptions in `match_request_not_committed`, `can_join`, `check_omitted_chunk` and `may_lack_access` |
| `test_web_player.py`, `chromium_default_priority` | Its expected failure needs a measured delay | Stricter: any failure was expected. A delay of 100 ms anywhere in the test still excuses every assertion |
| `KeyIdSelectsTheKeyOfASetAndAPublicSetHasNoSecrets` | Expects an empty result instead of an exception | As strict: a public set yields no secret. An end-to-end test covers the empty set |
| `DeliveryCopierTest.RefusesEveryPeriodUntil…` and `RefusesAPeriodUntil…` | Now `ExportCountsAFileThatIsNotYetRestored` and `EmptyDiskGetsTheCheckpoint…`. Other copier and store tests compare rows | The two successors fit the new design. The rest is as strict for the rows, with the same message loss and duplication |
| Three ledger tests | `ReceiptKeys::retirement_delay` is 13 minutes, and the 2 minutes apply for each node | The assertions and the outage of 8 minutes are the same, but the limit is **looser**: a retired key is valid for 13 minutes instead of 2. A new test checks each node's 2 minutes exactly. The end-to-end tests of credit keep their assertions |
| `playback_count_test`, `playback_statistics_test`, `LimitsTheCountsOfAModifiedPlayer` | Counts come from `ViewerMeter`; the limit is 400 | The bound on a modified player is **looser**: twice the stream for up to 24 hours, instead of about 1,000 chunks. `playback_count_test` keeps its faults, seeds and exact counts, and also checks the viewer count. It now requires that both edges get a report of plays, not that both count one |
| `cluster_problems_test`, `admin_server_test`, `mock_cluster.py`, `AViewerThatPlaysNothingOfALiveStreamIsStalled`, `ShowsAnOutageTenMinutesLater` | Viewers are given by group; the last sets its period | The successor of the test of overdue reports fits the new design. The rest is as strict, but an isolated edge's stalled viewers are now an input, which `viewer_meter_test` derives. `ShowsAnOutageTenMinutesLater` no longer tests a default period |
| `ARenditionDoesNotReturnToADefaultEncoderThatHasFailed` | Required [a bug](../bugs/ladder-stays-split-after-input-loss.md). Now `ARenditionReturnsToItsDefaultEncoderLaterAfterEachFailure` | As strict for the new rule: it bounds three returns from both sides. It checks only the default encoder's state, not the backup's |
| `InputFailoverTest::expect_stored_input` | `EXPECT_EQ` instead of `ASSERT_EQ` | As strict: the same conditions fail the test |
| `test_records_of_two_hosts_merge` | The hosts' highest exit status equals the merged one, instead of 0 | **Looser**: it passes if all three exit with 1, or if one host exits with 0 and the other with 1. The checks of the merged report are unchanged |
| `ClusterProblemsTest`: `ControlsThatDiffer…`, `LastingDifference…`, `NamesADeadPackager…`, `NamesTheSitesOfTheNewestList…` | Digests, a second packager, and complete lists | As strict for the new inputs. `LastingDifference…` now uses a missed revocation instead of frozen joins, and the dead packager is no longer the only one |
| `SourceWithOnlyMediaOnAnotherHostIsReported` | Expected a false report. Its source now has no media on its host | Stricter: the report is still required, and the previous input must give none. The file's mock source now sends `Transfer-Encoding: chunked` |
| `test_a_server_with_too_few_cores_drops_its_input` | The edge's minimum busy time on seed 1 is 4 s instead of 4.5 s | **Looser** on that seed, which measures 4.38 s. New tests require 4.5 s of the median of 20 seeds, and expect the minimum to fail |
| `test_response_continues_through_a_rollout_of_100_0_and_100` | Expects one `gap` instead of none | As strict for the new behavior: the gap's sequence is exact, and skips still fail |

In the rows that the model reviewer checked, it found no changed seed, fault timing or workload of a fault test, apart from the inputs named above. The changed limits are
the retired key's lifetime, the modified player's bound, the rehearsal's exit status and the edge's busy time. Existing files of `scenarios/` changed only in comments.

These changed after that review. A model that had not written them read the first item, and nobody checked the others:

- `FailsIfEveryTokenIsRefused` sets the gauge of current denials instead of a lifetime counter, and `OriginHasNoPath` accepts `null`.
- `test_node_keeps_its_receipts_across_a_restart` [pauses the node in a break](../bugs/stripe-in-transit-earns-nothing.md).
- Seed 1 of `lone-edge-jitter` is [expected to break a rule](../bugs/jittery-join-skips-on-a-full-edge.md), and the test of lent slots uses ten seeds.
- [The saved schedules](failing-schedules.md#after-the-span-record) were sorted again.
