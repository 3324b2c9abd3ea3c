# The state of the listed bugs after the work on limits and clients

Model-written, and model-labelled. The ids are those of the lists of bugs and finds that model testers made at 0.4.0. *Stale* means that the bug no longer showed at `21c79a8d`, and
*attempted* that a fix failed or is partial. Most scripts ran once, on a busy machine. The rows K20 to K61 and K139 to K162 are not covered here.

## The origin

| Bug | State | Evidence |
|---|---|---|
| K1 | attempted | [A witness is needed](../bugs/lone-origin-without-witness-repeats-numbers.md); `OpenBugLoneOriginWithoutDiskClockOrEdgeTakesANewEpoch` |
| K2 | impossible | No copy remains if every disk that holds a chunk is lost |
| K3 | attempted | [bug](../bugs/damaged-last-writes-hide-published-chunks.md) |
| K4 | attempted | [bug](../bugs/empty-origin-selects-other-channel.md) |
| K6 | fixed | `EpochVotesTest`; election-without-etcd.md |
| K7 | fixed | `EpochVotesTest`, except if the leader fails together with a healthy etcd; election-without-etcd.md |
| K9 | impossible | No running server has those chunks before their deadline, and a successor cannot know whether they were published; promises-under-faults.md |
| K10 | impossible | Removing a younger chunk breaks `durability`; origin-full-disk.md |
| K11 | attempted | A disk stall of up to 1.25 s loses nothing; disk-stalls.md |
| K15 | impossible | The survivors cannot know what the third origin has published; bugs/fetch-refused-without-input.md |
| K16 | open | With a full disk only; an outage of etcd no longer causes it |
| K17 | open | `OriginTimeTest.OpenBug…` |
| K19 | open | frame-ends.md |

## Limits

| Bug | State | Evidence |
|---|---|---|
| limits 1 | fixed | Publishes 1.0 to 1.2 s after a partition of 60 s, full index; origin-with-many-tracks.md, bugs/failed-terms-slow-the-next-term.md |
| limits 2 | fixed | The run of 20 minutes in origin-with-many-tracks.md. The script's aging needs 0.4.0's controls, so it cannot run |
| limits 3 | fixed | An edge with a full index answers 0.3 s after its restart. The script cannot run, as for 2. Also bugs/edge-without-chunks-searches-whole-index.md |
| limits 4 | fixed | 1.3 to 1.4 s with a log of 1.3 GB, where it was 4.2 s. The script exits with 2, as for 2 |
| limits 5 | fixed | Script passes; `MessageLimitsTest`, `DatagramLimitTest`; message-limits.md |
| limits 6 | stale | Script passes on `21c79a8d` |
| limits 7 | fixed | Script passes; `OneNeighborDoesNotReplaceThePlayersAsTargets` |
| limits 8 | stale | bugs/chunk-counts-capped.md |
| limits 9 | fixed | Script passes; `test_tcp_connections_leave_descriptors_for_the_admin_port` |
| limits lead: change to TCP in 6.5 s | open | Not rerun |
| limits lead: 1,000 counts at once | stale | bugs/chunk-counts-capped.md |
| limits lead: over 25 fed tracks | fixed | `FogNodesServeAllTracksOfTheLargestCatalogAtOnce` |
| limits lead: ledger and tracks | attempted | No longer quadratic; one update still sums all tracks, in one array. An idle edge with 160 tracks takes 8% of a core, where it took 17% |
| limits lead: one token bucket | stale | ingest 11 passes |
| limits lead: 1027 beside 1026 | fixed | Exact conversion in track_config.cpp; no test |
| limits lead: 1,400 sites | fixed | `TransfersTheDocumentedNumberOfSitesWithLongHostNames`; `set-sites` and `status` ran with 1,400 names and two running sites |
| limits lead: 160 tracks, many edges | fixed | 12 edges: 3,400 datagrams a second at the origin, where it was 16,600; polls-with-many-tracks.md |
| limits lead: long TCP queues, memory limits, `set-sites` under load | open | Not run |
| networks: unresolved origin | fixed | Script passes; test_server_limits.py |
| networks: SRT on a secondary address | fixed | Script passes; test_server_limits.py |
| networks: address pool (K153, second half) | fixed | Script passes; `NatWithAPoolOfAddressesAndRandomPortsIsSymmetric` |
| ingest 6 | stale | Script passes on `21c79a8d` |
| ingest 11 | stale | Script passes on `21c79a8d` |
| ingest 12 | fixed | Script passes; `LateInputFitsIntoTheSpaceOfThePublishedChunks`; origin-segment-series.md |
| ingest 14 | fixed | As limits 3 and 4. The script times out while it fills the index |
| ingest 18 | fixed | Script passes; `StoppedTrackDiskTest` |
| record 6 | fixed | By fe2c39f6; the script passes |
| design 3 | open | Its causes are those of the step down and of admission (issue 65 part 4); no work here |
| design 4: index file, uploads, missed ranges, viewer log | stale | bugs/edge-cannot-read-its-index.md, bugs/uploads-escape-memory-limit.md, bugs/header-retry-is-not-written.md; the last two were read |
| design 4: commitments_ | fixed | Pruned when a channel closes; no test |
| design 4: fsync under the push receiver's mutex | stale | It writes outside the lock; read |
| design 4: loss is counted before the tag check | open | Still so in player.cpp; from reading, not reproduced |
| K163 | open | 12 million viewers were not run; no work here |
| K164 | open | Headers and the reserve; no work here |
| K165 | attempted | Polls are a fifth as many above 16 tracks; every edge still takes every track; polls-with-many-tracks.md |
| K166 | open | Needs a quiet host; no work here |
| K167 | open | No work here |
| K168 | attempted | The site list takes 1,400 sites with host names; the other targets were not worked on |

## Power cuts and stalls

| Bug | State | Evidence |
|---|---|---|
| regional-cut-at-full-size | attempted | Fixed in part: 5.9% skip at full size (0.4.0: 0.3%). journal/regional-cut.md, `test_regional_cut_causes_few_skips` |
| direct_stripe_stopped in a cut | fixed | Cause from the code, not from a trace. `HoldsTheStripesOfALowRenditionForOneChunkAtMost` |
| join_unanswered, no_second_edge_asked in an overload | attempted | Quota and cancelled handshakes; one browser join of 6.2 s remains in edge-stall 902. journal/bugs/overloaded-edge-drops-every-handshake.md |
| rendition_lowered in a cut | attempted | One cause traced and fixed, no test; single cases remain. journal/bugs/poor-source-counts-as-missing-stripe.md |
| fog-stall, edge-stall | attempted | Handshake storm over 21 s -> 7 s; fog-stall skips 98 -> 36%; edge-stall 49 -> 56%; restored after 11 and 17 s. journal/stalls-of-a-second.md |
| issue 65 part 4, dead site | attempted | Second channel at the first loss, quota. One run of 800 viewers on 5 sites: no violation, 6% skip; no baseline run, no test |
| K62 | stale | The repeat of the large run: wait p99 1.2 s. journal/million-viewers.md#the-repeat |
| K63 | attempted | ten-sites-cut lowers 1.1%; real-servers not rerun. Failed attempt in journal/regional-cut.md |
| K64 | attempted | Joins have their own handshake quota; not measured at 4,000 joins a second |
| K65 | impossible | journal/limits-of-a-full-system.md |
| K66 | impossible | journal/limits-of-a-full-system.md |
| K67 | open | No attempt |
| K85 | open | No attempt; needs 24 idle cores |
| K86 | attempted | `test_viewers_do_not_skip_after_a_loss_late_in_a_keyframe_interval` passes; a site that loses most nodes still skips with up to 4 sites. journal/regional-cut.md#the-limit |
| K87 | open | A limit of protocol version 3 by calculation; no attempt. journal/limits-of-a-full-system.md |
| K88 | attempted | phases-35, seed 1: mean 5.9%, worst 20.6%. journal/regional-cut.md |
| K89 | attempted | journal/bugs/policed-nodes-cause-no-step-down.md |
| K90 | stale | `NobodySkips7SecondsAfterTheEdgeWasFrozen` passes |
| K91 | attempted | 72.8 -> 74.2%, floor 75. journal/bugs/fog-cpu-shortage-misses-floor.md |
| K92 | open | No attempt of its own; earlier ones in journal/bugs/short-faults-on-full-ladder.md |
| K93 | open | No attempt of its own; the saved schedules are in scenarios/random |
| K94 | open | No new attempt; three earlier ones in journal/bugs/cut-within-reserve-causes-skips.md |
| K95 | impossible | journal/limits-of-a-full-system.md |

## Admission and random schedules

| id | state | evidence |
|---|---|---|
| 64300037 | fixed | b/paused-browser-skips-decodable-chunks |
| K8 | fixed | b/stalling-origins-never-campaign; 46 s -> 0.7-4 s |
| K70 | attempted | b/small-edges-admit-nobody (fourth attempt caused skips); preflight names the size |
| K71 | attempted | 12001338 (2) fixed: b/pause-collapses-capacity-under-a-quota; 12000078-seed-5 fails; 12000718, 14000690 pass by chance |
| K72 | open | traced in j/schedule-failures-after-0.4.0; 15001135, 15003006, 15007803-seed-6 fail |
| K73, K75, K77, K97, K105, K107, K109, K135 | open | not fixed |
| K76, 8810017 | open | traced (b210000563); 8810017 passes by chance |
| K78 | attempted | b/lossy-browser-join-unanswered: 45 -> 8 violations in 30 runs; remains at RTT 400-500 ms with 30% loss |
| K79 | fixed | b/denied-player-leaves-requests-unanswered |
| K94, K96 | open | no new attempt; preflight names the size |
| K99 | fixed | b/one-retransmission-fails-the-tcp-probe |
| K106 | open | traced (b210001129, 9700343) |
| K137 | fixed | b/paused-viewer-excludes-healthy-node |
| new viewers pass the queue | fixed | b/new-viewers-overtake-the-queue; unit test only, the real script was not rerun |
| 2.4% not carried under churn | open | the 3 s pause of joins in a cut; no change |
| 0.6% fewer admissions | open | the test still xfails |
| K74, K82, K98, K100-K104, K108, K110-K112, K136 | open | See the next table |

## Slow and distant lines

| id | status | evidence |
|---|---|---|
| bitrate-ceiling-freezes-admission | fixed | script exits 0; `EntitlementTest.ViewersBelowTheirEntitlements...` |
| distant-narrow-line-oscillates | fixed | script exits 0; `SlowLineTest.DistantViewerIsNotRestored...` |
| lead: misaligned lowest rendition in a cut | fixed if a lower rendition is aligned | `RenditionPlannerTest.StarvedPlayerStepsDown...`; large_cut.py not rerun |
| lead: two players lowered for 56 s | open | not reproduced; no attempt |
| K74 | open | no attempt; the 54 seeds were not rerun |
| K82, K100, K103, K108, K110, K111, K112, K136 | open | no attempt |
| K98 | attempted | journal/narrow-line-joins.md: distant skips 460 to 32; `random-narrow-line` still fails |
| K99, K137 | see admission | See the previous table |
| K101 | attempted | The fix lowered viewers on jittery lines, and was reverted; narrow-line-joins.md |
| K102 | attempted | timeliness failures in 51 new mild slow-line schedules: 8 to 6; `random-15000500` still fails |
| K104 | fixed | journal/bugs/jittery-join-skips-on-a-full-edge.md; 12 of 12 seeds skip nothing |

## Clients that are not a browser

| id | state | evidence |
|---|---|---|
| players 4 | fixed | script 4 of 4; SubscriptionPolicyTest; journal/one-stream-per-line.md. A client that never loads ahead is delayed once by 6 to 7 s (known-issues) |
| players 5 | fixed | script passes; test_library_reaches_the_cdns_manifest_without_an_admission. The entry URL needs the manifest's URL as cdn_url |
| players 7 | fixed | script passes; CdnOfferTest, test_failing_playlist_url_gives_way_to_the_backup |
| players 8 | fixed | script passes; PageOutputTest.MpegTsOfAMatchEndsOnAWholeFrame... |
| players 9, sources `BaseURL ATTRIBUTE` | fixed | script passes; UrlRewriteTest, url_rewrite_fuzzer (15 s, no find) |
| players 10 | fixed | script passes; test_rate_limit_of_a_segment_delays_no_manifest |
| players 13 | fixed | script passes; ViewerMessagesTest.CmafRecordsAreNotParsedAsMpegTs |
| players 14 | fixed | script passes; test_playlist_from_the_store_is_not_older_than_the_cdns. Not for the library, which sees no CDN response |
| players 15 | fixed | script passes; test_renewal_that_expires_sooner_outlasts_the_previous_login_key |
| players 16 | fixed | script passes; test_failing_playlist_url_gives_way_to_the_backup |
| players lead: exception | fixed | GatewayTest.ExceptionFailsOnlyItsRequest |
| players lead: Location | fixed | test_cdns_redirect_stays_below_the_devices_secret_path |
| players leads: ~ServerSocket, Content-Range | stale | CdnExchange releases on the server's thread; rewritten_manifest_has_wrong_range.py passes |
| players lead: required_claim word | open | not examined |
| sources: unescaped URL character | fixed | script passes; HttpServerTest.AnswersEachErrorWithItsStatus |
| sources: query fallback, HTTP/2, signed URIs, silent DNS, Location | stale | their scripts pass |
| sources lead: no Date header | open | not attempted |
| https-source-reloads-ca-bundle | fixed | script passes; no test in the repository |
| K115 | fixed | LadderServiceTest.AudioWithItsOwnTimeBase..., SilenceOfAnUnknownSampleRate... (different names, not equal bytes) |
| K116 | open | the cost of tagged names; K115's fix adds cases |
| K117, K124, K125, K126, K127, K132 | open | not attempted |
| K119 | attempted | fixed for play's HLS and /stream.ts and the home gateway (journal/cdn-feed.md); open for the library and Node.js (xfail) |
| K120 | open | not attempted |
| K122, K131 | attempted | playing clients of play return; a redirected client stays on the CDN, and the player pauses its stream (xfail) |
| origin-outage-uses-no-cdn, edge-outage-in-break-disables-cdn | fixed | test_client_is_redirected_without_origins_or_without_edges_between_matches |
| polling-device-hides-cdn | fixed | HlsServiceTest.AnotherDeviceIsRedirectedWhileOneReloads |
| home-gateway-breaks-cdn-redirect, closed-requests-lock-out-device, gateway-denies-restored-account | fixed | test_cdn_clients.py |
| early-playlist-causes-404 | open | cause traced by reading, in its journal file |
| end-match-cuts-cdn-video | see the pages | page code |

## The CDN feed

| Bug | State | Evidence |
|---|---|---|
| revoked-player-stays-on-cdn | fixed | journal/bugs/revoked-player-stays-on-cdn.md; `CdnOfferTest.DenialDuringASilenceWithdrawsThePublicUrls` |
| cdn-feed-corrupts-open-gops | fixed | journal/bugs/cdn-feed-corrupts-open-gops.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-corrupts-after-discontinuity | fixed | journal/bugs/cdn-feed-corrupts-after-discontinuity.md; `test_frames_after_a_discontinuity_have_their_own_parameter_sets` and `CdnPlaylistFilterTest.PlaylistEndsBeforeADiscontinuityOrAnotherInitializationSection` |
| cdn-feed-wrong-audio-language | fixed | journal/bugs/cdn-feed-wrong-audio-language.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-changes-pids | fixed | journal/bugs/cdn-feed-changes-pids.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-selects-audio-only-variant | fixed | journal/bugs/cdn-feed-selects-audio-only-variant.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-selects-other-codec | fixed | journal/bugs/cdn-feed-selects-other-codec.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-plays-stale-playlist | fixed | journal/bugs/cdn-feed-plays-stale-playlist.md; `CdnPlaylistFilterTest.StalePlaylistIsRefused` and `test_frames_after_a_discontinuity_have_their_own_parameter_sets` |
| cdn-feed-ignores-ca-file | fixed | journal/bugs/cdn-feed-ignores-ca-file.md; `test_open_gops_keep_the_programs_pids_codec_and_languages` |
| cdn-feed-reads-encrypted-playlist | fixed | journal/bugs/cdn-feed-reads-encrypted-playlist.md; `test_encrypted_playlist_is_refused` and `CdnPlaylistFilterTest.EncryptionIsRefusedAtAnyReload` |
| suspended-player-misses-revocation | open | journal/bugs/suspended-player-misses-revocation.md; xfail test_suspended_player_learns_of_its_revocation |

## Pages and loaders

| id | state | evidence |
|---|---|---|
| pages 1 | fixed (CMAF and MPEG-TS) | test_next_match_plays_the_language_of_the_menu; bugs/next-match-plays-other-language |
| pages 2 | fixed | test_ended_match_shows_nothing_of_the_previous_one |
| pages 3 | fixed | test_page_plays_a_match_to_its_end_and_then_says_so |
| pages 4 | fixed | test_paused_cmaf_page_resumes_live_and_learns_the_end (the demo pages' change has no test) |
| pages 5 | fixed | PlayerOutsideTheRolloutKnowsTheCatalog; test_link_without_the_format_plays_cmaf_from_the_cdn |
| pages 6 | fixed | test_page_outside_the_rollout_names_the_fault_of_the_cdn |
| pages 7 | fixed | test_link_without_the_format_plays_cmaf_from_the_cdn |
| pages 8 | fixed | test_demo_plays_in_shaka_player |
| pages 9 | attempted | under 3 s only with LL-HLS; journal/cdn-fallback-in-browsers.md#the-cmaf-page-without-a-cdn |
| pages, smaller (5) | fixed | test_remote_control.py; bugs/page-controls-on-phones-and-televisions |
| players 4 (loaders) | fixed | loader_stalls_on_sufficient_line.py exits 0; bugs/loader-starves-first-downloads |
| sources: older players | fixed | test_loader_versions.py; bugs/loaders-break-earlier-players |
| sources lead: maxTimeToFirstByteMs, status 202 | fixed, no test | bugs/loaders-break-earlier-players |
| players lead: VideoSelection in an advertisement | open | not attempted |
| failed-settings-request-stops-cmaf-page | fixed | test_cmaf_page_repeats_failed_requests_for_its_files |
| loader-joins-another-stream | fixed | test_manifest_of_another_stream_is_reported_until_the_stream_changes |
| end-match-cuts-cdn-video | fixed | test_page_plays_a_match_to_its_end_and_then_says_so |
| new, A: match plays the shared manifest | fixed | test_match_without_a_manifest_does_not_play_another_one |
| new, B: CMAF page with whole segments | fixed | test_cmaf_page_plays_whole_segments_with_a_sufficient_delay |
| K118 | silent CDN fixed for loaders; Shaka's short stalls open | test_backup_replaces_a_silent_cdn_before_the_buffer_has_run_out |
| K119 (pages) | attempted | about 1 s instead of 2.5 s or more; journal/cdn-fallback-in-browsers.md |
| K121 | open | not attempted; row in docs/known-issues.md |
| K123 | open | not attempted; row in docs/known-issues.md |
| K128 | open | needs transcoding, a feature; docs/browser.md#limits |
| K129 | open | not attempted |
| K130 | open | Firefox's own; not attempted |
| K134 | open | not attempted; existing expected failure |
| K138 | open | not attempted |
| new, C: more short freezes in a long outage under CPU load | open, cause not traced | journal/cdn-fallback-in-browsers.md#results |
| new, C: DASH player with a one-segment delay stalls at the join | attempted | same file; 9.1 s on a narrow line |

## Sources

| id | result | evidence |
|---|---|---|
| lead: SIGTERM loses late input (K14, clean shutdown) | fixed | ShutdownTest; test_origin_stores_the_rest_of_a_confirmed_upload[shutdown] (fails on `21c79a8d`); bugs/shutdown-loses-late-input.md |
| K14, crash of a lone origin | open | Not attempted. The same test's [crash] case is xfail. Includes up to a segment of confirmed uploads |
| lead: stalled RTMP standbys repeat video | fixed | Tester's script: step -121 frames before, none after (stalls of 6 and 9 s); StalledStandbyTest; bugs/stalled-standby-repeats-video.md |
| lead: SRT loses 5 s after a lone origin's crash (O12) | open | Reproduced by the xfail test_srt_encoder_notices_a_restart_after_a_crash; options analysed, no code; bugs/srt-encoder-misses-origin-crash.md |
| new: upload lost only at the leader is not stored (class A) | fixed | ingest/takeover_drops_segment (push): lost before, passes after; PushedSourceTest; bugs/upload-lost-at-leader-is-not-stored.md |
| announced-period-displaces-live-segments | fixed for pulled sources | PreparedPeriodTest; journal/dash-periods.md. Pushed periods are still passed on at once |
| clock-step-restarts-source | fixed | MpdVersionTest.StepOfThePackagersClockIsNoRestart |
| late-short-period-is-omitted | fixed | LatePeriodTest |
| sliding Period@start | fixed | MpdVersionTest.PeriodWhoseStartSlidesWithTheWindowIsOnePeriod |
| slow-takeover-omits-long-segment | fixed | ingest/slow_takeover_loses_long_segment: BUG before, pass after (2 of 2) |
| reconnection-resets-recovery-period | fixed | EncoderSwitchTest.FailuresOfAHostAddUpAcrossItsConnections |
| video-after-audio-selects-backup | fixed | EncoderChoiceTest.TheBackupWaitsWhileTheChosenEncoderSendsOnlyAudio |
| switch-to-encoder-without-video | fixed | EncoderSwitchTest.EncoderWithOnlyAudioIsNotListedAsSending; its script exits 0 |
| restarted-standby-ignores-its-encoder | open | Not attempted; OpenBugAStandbyWithAnEmptyDiskRelaysItsOwnAddressOfTheEncoderAtOnce. Idea: match frame hashes in the origins' encoder record |
| whole segments on a narrow line | open | Not attempted, no test. journal/cmaf-long-sources.md places it in the join, not the pacer |
| K12 | impossible | bugs/input-state-unknown-to-origin.md (existing argument; nothing new) |
| K18 | open | Not attempted |
| test_cmaf_faults.py, 600 s, ffmpeg-chunks push | pass | seed 334246: 2,256 responses, 803 segments, 32 runs, 0 lost, no wrong byte |
| test_cmaf_faults.py, 600 s, shaka-chunks pull | pass | seed 548319: 2,779 responses, 764 segments, 24 runs, 0 lost, no wrong byte |

Scripts of issue 60, once each: `21c79a8d`, then this work (with the gateway's fix of the unescaped URL). Load average 60 to 250.

| script [variant] | `21c79a8d` | now |
|---|---|---|
| ingest/backlog_of_confirmed_uploads_not_stored [LAYOUT=chunked-dash] | pass | pass |
| ingest/backlog_of_confirmed_uploads_not_stored [LAYOUT=dash] | pass | pass |
| ingest/backlog_of_confirmed_uploads_not_stored [LAYOUT=timeline] | pass | pass |
| ingest/backlog_of_confirmed_uploads_not_stored  | pass | pass |
| ingest/damaged_header_file_is_published  | pass | pass |
| ingest/delayed_playlist_upload_resets_stream  | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [LAYOUT=chunked-dash] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [LAYOUT=dash] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [LAYOUT=timeline] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [TRANSPORT=push LAYOUT=chunked-dash] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [TRANSPORT=push LAYOUT=dash] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [TRANSPORT=push LAYOUT=timeline] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization [TRANSPORT=push] | pass | pass |
| ingest/fetch_pairs_segments_with_wrong_initialization  | pass | pass |
| ingest/header_limit_evicts_multivariant_playlist  | pass | pass |
| ingest/interrupted_upload_discards_later_segments [LAYOUT=dash] | pass | pass |
| ingest/interrupted_upload_discards_later_segments [LAYOUT=hls] | pass | pass |
| ingest/interrupted_upload_discards_later_segments [LAYOUT=timeline] | pass | pass |
| ingest/interrupted_upload_discards_later_segments  | pass | pass |
| ingest/long_playlists_delay_join  | pass | pass |
| ingest/lost_segment_stops_lagging_dash_forever [TRANSPORT=pull] | pass | pass |
| ingest/lost_segment_stops_lagging_dash_forever  | pass | pass |
| ingest/origin_restart_deletes_current_headers  | pass | pass |
| ingest/pulled_restart_publishes_old_hinted_parts  | pass | pass |
| ingest/pulled_restart_replays_previous_run [FFMPEG_OPTIONS=] | pass | pass |
| ingest/pulled_restart_replays_previous_run  | pass | pass |
| ingest/repeated_header_upload_confirmed_but_not_stored  | pass | pass |
| ingest/restarted_ffmpeg_gets_previous_runs_segments  | pass | pass |
| ingest/restarted_packager_gets_previous_runs_segments [LAYOUT=chunked-dash] | pass | pass |
| ingest/restarted_packager_gets_previous_runs_segments  | pass | pass |
| ingest/slow_takeover_loses_long_segment  | BUG | pass |
| ingest/takeover_drops_segment_that_standbys_have [LAYOUT=hls] | HARNESS | pass |
| ingest/takeover_drops_segment_that_standbys_have [TRANSPORT=pull LAYOUT=hls] | pass | pass |
| ingest/takeover_drops_segment_that_standbys_have [TRANSPORT=pull] | pass | pass |
| ingest/takeover_drops_segment_that_standbys_have  | HARNESS | pass |
| sources/audio_only_variant_becomes_rendition  | pass | pass |
| sources/dead_http2_connection_is_reused [FAULT=gateway] | pass | pass |
| sources/dead_http2_connection_is_reused  | pass | pass |
| sources/duplicate_representation_id_drops_audio  | pass | pass |
| sources/early_requests_poison_cache  | pass | pass |
| sources/failed_blocking_reload_causes_restart  | pass | pass |
| sources/gzip_response_is_refused  | pass | pass |
| sources/gzip_upload_is_relayed_undecoded  | pass | pass |
| sources/independent_sequence_numbers_prevent_switch  | pass | pass |
| sources/long_window_overloads_origin  | pass | pass |
| sources/manifest_url_bypasses_gateway [FAULT=scheme_relative] | pass | pass |
| sources/manifest_url_bypasses_gateway  | pass | pass |
| sources/missing_segment_holds_later_ones  | pass | pass |
| sources/mpd_namespace_prefix_is_refused  | pass | pass |
| sources/older_mpd_withdraws_newer_one  | pass | pass |
| sources/partial_file_is_relayed_as_complete [SIZE=0] | pass | pass |
| sources/partial_file_is_relayed_as_complete  | pass | pass |
| sources/playlist_on_other_host_refuses_source [FAULT=subtitles] | pass | pass |
| sources/playlist_on_other_host_refuses_source  | pass | pass |
| sources/pushed_initialization_expires  | pass | pass |
| sources/query_fallback_serves_other_object  | pass | pass |
| sources/rewritten_manifest_has_wrong_range  | pass | pass |
| sources/session_urls_restart_the_source  | pass | pass |
| sources/short_chunked_segment_loses_next_one  | pass | pass |
| sources/short_segment_looks_like_outage  | pass | pass |
| sources/signed_segment_urls_are_never_served  | pass | pass |
| sources/silent_dns_blocks_backup_cdn  | pass | pass |
| sources/source_clock_ahead_is_ignored  | pass | pass |
| sources/source_cookie_is_not_returned  | pass | pass |
| sources/timeline_reset_stops_stream  | pass | pass |
| sources/unescaped_url_character_gets_400  | BUG | pass |
| sources/older_web_players_get_no_picture (hls, dash) | not run | pass, pass (the new package) |

## Operation, credit and access

| Bug | State | Evidence |
|---|---|---|
| outdated-copy-hides-credit (new, A; the SEED=1 loss) | fixed | A script: 35.4% before, 99.9% after; DeliveryCopierTest.CopyOfAFormerNextSiteHidesNoLaterVersion. SEED=1 itself lost nothing in one repetition |
| restore-credits-unknown-match (A) | fixed | test_credit_names_the_match_after_a_restore_has_lowered_its_serial; running players of 0.4.0 stay affected (known-issues) |
| edge-crash-doubles-starts | fixed | PlaybackCountTest.StartCountsOnceIfTheEdgeRestartsJustAfterIt |
| switch-to-encoder-without-video | fixed | The status is fixed; the command waits: test_switch_encoder_returns_once_the_backup_is_the_primary |
| K66 | impossible | automatic admission is unsafe; the remedy, set-sites, was refused and now works: journal/bugs/set-sites-refused-without-controls.md |
| restore-looks-like-first-deployment | fixed | test_deployed_servers_with_empty_disks_wait_for_the_absent_site[False]; an early snapshot on wholly erased machines is impossible (known-issues) |
| new-secret-restores-revoked-nodes | fixed | test_replaced_cluster_secret_keeps_the_revocations[True]; a key directory of 0.4.0 without a new configure remains (known-issues) |
| audit-entry-lost-after-full-disk | fixed | tests/e2e/test_full_disk.py; only while the reserve lasts (known-issues) |
| sessions after a partition | fixed | SessionCountTest.AccountThatIsLeftInAPartitionGetsItsLastCounts |
| late-first-start-reported-as-lost | fixed | RecordGapsTest.ALateFirstStartIsNoGapIfEveryOriginHasWitnessedIt (unit test only) |
| copy_times fuzzer | fixed | tests/fuzz/fleet_fuzzer.cpp, and key_ring_fuzzer.cpp: compiled, not run |
| restore-destroys-signing-seed | fixed | test_restore_does_not_replace_the_signing_seed_of_a_rotation; the find's script passes; journal/bugs/restore-destroys-signing-seed.md |
| K13 | stale | a lone origin moved by `deploy`: players play again after 3.2 s without a restart, on `21c79a8d` (origin_watcher.cpp); test_servers_follow_a_moved_origin_without_a_restart |

Scripts on `21c79a8d` (21c79a8d; fogrelay-fog of 31ac12f4), 6 at a time on 4 shared cores: 107 of 115 pass.

| accounts/audit_hides_request_with_numeric_id | stale | pass |
| accounts/deleted_delivery_file_returns | stale | pass |
| accounts/manifest_downgrades_new_firmware | stale | pass |
| accounts/flipped_bit_replaces_good_copy | stale | pass |
| accounts/export_omits_dead_site | stale | pass |
| accounts/reused_machine_doubles_credit | stale | pass |
| accounts/revoked_player_ignores_scheduler | stale | pass |
| accounts/firewall_evades_stream_limit | stale | pass |
| accounts/new_enrolment_discards_receipts | stale | pass |
| accounts/rollback_blocks_next_program | stale | pass |
| operations/dashboard_restart_loses_last_interval | stale | pass |
| accounts/suspended_device_stops_running_stream | stale | pass |
| accounts/rollback_skips_last_working_program | stale | pass |
| operations/preflight_fails_with_a_packager | stale | pass |
| accounts/retirement_locks_out_idle_nodes | stale | pass |
| operations/preflight_passes_without_login_keys | stale | pass |
| operations/report_ignores_history_of_packaged_dashboard | stale | pass |
| operations/one_bad_line_hides_time_of_outage | stale | pass |
| operations/rehearsal_keeps_real_viewers_waiting | stale | pass |
| operations/report_omits_removed_site | stale | pass |
| operations/report_omits_outage_at_match_end | stale | pass |
| accounts/rotation_in_partition_loses_credit | stale | pass |
| operations/rollback_locks_out_fog_nodes | attempted | HARNESS: not run: it needs a build of 0.3.0, and got 0.4.0 (harness) |
| operations/restore_reinstalls_replaced_login_key | stale | pass |
| operations/reported_delay_omits_keyframe_hold | attempted | HARNESS: changed interface: its precondition is a hold of over 0.9 s, and one site holds 0.5 s |
| operations/report_caps_skips_of_long_outage | stale | pass |
| operations/report_truncates_match_after_rehearsal | stale | pass |
| operations/sessions_lose_first_minute_in_edge_crash | stale | pass |
| operations/status_counts_stalled_viewers_as_playing | stale | pass |
| record/edge_restart_in_break_repeats_ended | stale | pass |
| record/denial_after_outage_leaves_gap_unlogged | stale | pass |
| record/edge_without_end_match_serves_the_break | attempted | BUG: changed interface: end-match exits with 1 (pending), and the contract ends the match at the committed record; the script counts from the command |
| record/origin_misses_both_match_commands | attempted | BUG: changed interface: both commands exit with 1 (pending), as in the contract; the script counts from the commands |
| record/preflight_passes_with_rollout_zero | stale | pass |
| record/policed_fog_nodes_cause_skips | open | BUG, got: 108 of 108 skip |
| record/failover_after_end_match_keeps_the_key | stale | pass |
| record/report_counts_the_break_as_waiting | stale | pass |
| record/new_viewers_overtake_the_queue | open | BUG, got: 11 of 26 admissions |
| record/long_origin_outage_leaves_last_chunks_unlogged | stale | pass |
| record/restart_truncates_the_skip_log | stale | pass |
| record/report_omits_skips_at_match_end | stale | pass |
| record/rollout_omits_video_without_an_event | stale | pass |
| record/silent_scheduler_delays_match_commands | stale | pass |
| record/rotation_in_outage_leaves_gap_unlogged | stale | pass |
| record/status_counts_absent_players_as_playing | stale | pass |
| record/rollout_in_outage_logs_cdn_time_as_skips | stale | pass |
| manual/preflight_accepts_excess_rate | stale | pass |
| manual/revoke_accounts_crlf | stale | pass |
| manual/needed_rate_follows_declaration | stale | pass |
| manual/report_cdn_share | stale | pass |
| manual/waiting_viewers_overcounted | stale | pass |
| manual/revoked_account_plays_from_cdn | stale | pass |
| operator/audit_loses_control_after_full_disk | stale | pass |
| record/short_outage_causes_skips_on_a_full_ladder | open | BUG, got: 70 of 108 players log 165 skips; 87 are lowered, and 1 starved |
| record/stream_stops_without_etcd | open | BUG, got: 0 play |
| manual/stalled_audio_not_reported | stale | pass |
| operator/deploy_keeps_old_etcd_certificate | stale | pass |
| operator/audit_omits_drained_site | stale | pass |
| operator/deploy_overwrites_keys_of_running_cluster | stale | pass |
| operator/concurrent_drains_empty_the_cluster | stale | pass |
| operator/fog_node_rejects_site_list_after_rotation | stale | pass |
| operator/idle_fleet_accepted_during_match | stale | pass |
| operator/former_origin_receives_new_signing_seed | stale | pass |
| operator/concurrent_rotations_split_the_keys | stale | pass |
| operator/leading_zero_selects_another_id | stale | pass |
| operator/old_operator_file_gives_partial_totals | stale | pass |
| accounts/receipts_expire_before_10_minutes | stale | pass |
| operator/delayed_request_reverts_later_control | stale | pass |
| operator/repeated_switch_encoder_switches_back | stale | pass |
| operator/moved_origin_loses_failover_silently | stale | pass |
| operator/restarted_edge_admits_nobody_during_revocations | stale | pass |
| operator/restored_keys_reset_site_list_version | stale | pass |
| operator/status_shows_unknown_match_as_started | stale | pass |
| operator/rotate_fails_while_one_machine_is_off | stale | pass |
| operator/new_cluster_file_discards_renewed_fog_token | stale | pass |
| operator/returning_edge_ends_match_after_many_undos | stale | pass |
| operator/status_hides_lasting_control_difference | stale | pass |
| fleet/ended_match_gets_other_streams_bytes | stale | pass |
| fleet/enrolled_node_ignores_service_after_restore | stale | pass |
| fleet/export_counts_one_server_twice | stale | pass |
| fleet/drained_restart_loses_isp | stale | pass |
| operator/repeated_set_sites_leaves_digests_different | stale | pass |
| fleet/future_clock_breaks_quota | stale | pass |
| fleet/future_clock_deletes_sessions | stale | pass |
| fleet/excluded_nodes_serve_without_credit | stale | pass |
| fleet/added_site_counts_nodes_twice | stale | pass |
| fleet/full_disk_restart_loses_credit | stale | pass |
| fleet/full_disk_loses_renewed_token | stale | pass |
| fleet/idle_fleet_during_match | stale | pass |
| fleet/new_cluster_file_locks_out_node | stale | pass |
| fleet/restarted_edge_forgets_match_end | stale | pass |
| fleet/node_changing_scheduler_loses_credit | stale | pass |
| fleet/sessions_blame_edge_for_slow_line | stale | pass |
| fleet/sessions_lost_with_subdirectory | stale | pass |
| fleet/sessions_lose_skips_while_waiting | stale | pass |
| fleet/sessions_omit_players_beyond_16 | stale | pass |
| fleet/removed_site_ends_credit | stale | pass |
| fleet/refused_node_listed_offline | stale | pass |
| access/bracketed_account_name_revokes_another_account | stale | pass |
| fleet/short_receipt_interval_loses_credit | stale | pass |
| access/one_fast_clock_locks_out_all_sites_at_start_match | stale | pass |
| access/expired_token_joins_match_on_new_stream | stale | pass |
| access/renewed_token_ignored_for_five_minutes | stale | pass |
| access/queued_viewer_denied_after_rolling_restart | stale | pass |
| access/expired_token_plays_next_match_from_fog | stale | pass |
| access/revocation_of_10000_accounts_refused | stale | pass |
| fleet/wake_exceeds_35_s | stale | pass |
| fleet/short_overlap_locks_out_idle_nodes | stale | pass |
| access/removed_login_key_joins_next_match | stale | pass |
| access/stream_limit_stops_the_only_stream | stale | pass |
| access/stream_limit_stops_the_earlier_stream | stale | pass |
| access/restarted_players_lose_admission_when_full | stale | pass |
| access/rotation_locks_out_idle_fog_nodes | stale | pass |
| access/token_for_one_stream_plays_another | stale | pass |
| access/valid_account_stopped_as_revoked | stale | pass |
