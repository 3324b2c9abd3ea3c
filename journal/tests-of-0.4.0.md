# Tests of 0.4.0 from an operator's view

Unchanged programs ran as separate processes in private network namespaces, on commit `0a056be5` unless a row names another. The
generated `deploy` ran with a mock `ssh`. Each find was repeated, and passed without its trigger.

## What was found

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 1 | A DASH packager restarts on the same timeline, with other bytes, during a segment | The origin repeats the request and skips the known bytes without comparing them. The gateway and `fetch` return the old prefix with the new suffix as a complete object | Equal, if the bytes stay the same | [Fixed](cmaf-object-identity.md) |
| 2 | The same restart changes the initialization segment | The gateway served the old one for the remaining 40 s of the run, and `status` showed no problem | HLS with a discontinuity reloads it | [Fixed](cmaf-object-identity.md) |
| 3 | A lone origin and its packager restart together, and segment names recur within 30 s | No reset record is sent. The gateway serves the previous run's segments for 12 s, and then one that mixes both runs. DASH and HLS | Equal, if only one of them restarts | [Fixed](cmaf-object-identity.md) |
| 4 | The MPD fails or is refused while segments continue, as with one period that has a WebVTT file without a template | The gateway serves the last good MPD without a time limit, so viewers miss the new periods | Periods with templates are equal | [Fixed](cmaf-object-identity.md) |
| 5 | One period has a `BaseURL` on another host | Nothing is pulled, not even later periods, while it stays in the MPD. `status` names the cause | Equal on the input's host | [Fixed](cmaf-object-identity.md) |
| 6 | FFmpeg's HLS with segments of 6 s, at a constant rate | `status` reports input above the declared rate in 76 of 80 samples, and no input in 13. Playback is complete | 0 of 80 with segments of 1 s | [Fixed](cmaf-object-identity.md) |
| 7 | A control succeeds while the lone origin is down. Then its credential is issued again, or the keys rotate | The origin and a replaced site refused the control, and that site admitted the revoked account | Passes, and so does 0.3.0 | Fixed in `5d9d3e4c`, and confirmed |
| 8 | Fog nodes of 0.3.0 are idle during the upgrade | Neither their logs nor `status` named a cause. Enrolled nodes reported "the token of another node" | Awake nodes were listed | Fixed in `174125ff`, and confirmed |

The manual now also says what released nodes report, and that a new fog token needs a restart and does not work in 0.3.0.

## What held

- **The upgrade.** The state came from 0.3.0, with one and with three origins: two rotations, an added site, ten kinds of
  controls, named and revoked operators, and seven fog nodes. Controls, audit log, session records, all five exports, and the
  nodes' caps and usage were the same afterwards. So were the stored chunks, also after SIGKILL and after a further rotation.
  A site with an empty disk received the controls. Sites that started before the origin knew which of two matches had ended.
  Restoring the backup worked. At `7e49824e`, both choices of the login key behaved as the changelog says.
- **Refusals.** A released player names `old protocol`, and upgraded servers do so for a released edge. With a released origin,
  no log names it.
- **Controls and keys.** Controls outlasted the revocation of their operator, two rotations followed by the loss of the origin's
  disk, and a site that was off during the upgrade and a rotation. A revoked operator reads no document. Fog tokens were renewed
  in an awake and an idle fleet, across a node's SIGKILL, a scheduler's SIGKILL and a pause for a whole rotation.
- **Input.** UDP source lists held on IPv4 and dual-stack sockets, and RTMP keys with and without a list. No log or admin
  document contained an RTMP key or a source URL's token.
- **CMAF.** A synthetic source had video, audio, audio description, subtitles, MPD events and periods, as chunked DASH and as
  HLS without parts. Its viewer had no CDN. Every complete response equalled the source's under an origin's restart or pause, the
  loss of one or all edges, stalls of 1 to 14 s, and a packager's restart on a new timeline. At `05c0de41` the same held with 45%
  loss and with outages of up to 20 s. With three origins, killing or pausing each in turn cost no object.

A wrong start: the first CMAF runs used the `player.toml` of `fogrelay up`, whose `cdn_url` is the source. The CDN then hid
every missing object, and find 5 passed.

## The changed tests since `4d55b242`

| Test | Verdict |
|---|---|
| `RemovedLimitTest` | Stricter: the restart must get the top rendition in both cases. As before, it does not check how many others play |
| `test_upgrade.py` | As strict. It replaces the control secret as the changelog says, and `test_stolen_site.py` checks that the old one is refused. Its state is from 0.1.0, so only the controls have a fixture of 0.3.0 |
| The `CatalogMessage` recording | No stored data lost its check: edges store stream names, and `SignedDocuments` still holds a signed catalog |
| The schema comparison, and the `Channels` recording | Weaker, and right while no release speaks version 3. Nothing detects a renumbered field until [they are restored](protocol-version-3.md) |
| `CheckIns` | Weaker: no recording holds the present check-in or its reply. Its replacement required the behaviour of find 8 |
| The two tests of expired tokens | Stricter: they check the denial, its cause, and playback with a new token |
| The test of missing codec headers | Stricter: real processes, the origin's error, no playback, and recovery |
| `released_player_test.cpp` | Rightly deleted, but the index still lists its two bugs as open |
| `test_origin_that_restarts_alone_keeps_end_match` | Narrower: the half about a rollback went with that code |
| CMAF's changes | As strict. `message_names.h` gains a field. The players' test now waits for the sixth segment instead of the third, so no test joins a shorter stream |

## Not reached

Real packagers under these faults, HLS parts under faults, CMAF rendition switches under faults, HTTPS sources, browsers, load,
multicast, the Debian packages and systemd, full disks, and an upgrade with a packager.

# Second pass: the index, the playback log, receipts and the limits

The programs were from `b98e7396`, `20e07334` and `f02f8d14`. **The fixes below were not rerun on real processes.**

## Finds of the second pass

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 9 | A scheduler starts on an old disk, restores its day file, and restarts again | The old checkpoint overwrites the file. For 60 s, `fleet export` exits with 0 and has 12.8 of 17.8 MB | Exact | Changed in `a69415ce` |
| 10 | A scheduler with an empty disk cannot reach the next site | `fleet export` exits with 0 and has 8.9 of 17.8 MB | Exact | Changed in `a69415ce` |
| 11 | A standby lacks the input of one rendition | `preflight` exits with 0 | Exits with 1 if it lacks all | Changed in `a69415ce` |
| 12 | An unmodified player's downlink fails for 2 s of every 3 s | False verdicts of an overused lease: 212 to 275 skips in 150 s, against 106 to 129 with 0.3.0 | No verdict with up to 60% loss, a policer, or 4 s of every 8 s | Changed in `5167521a` |
| 13 | The origin is unreachable at `end-match` | The command exits with 0. A player logs 58 skips, most of them for the break | 7 skips if the origin gets the control | The command now exits with 1. The skips remain |
| 14 | The account changes while the player is paused | `sessions` lacks 16 to 38 plays of that player | Exact | Open. The old session's last update is probably lost |

## What held in the second pass

- All 154 reproduction scripts of earlier bugs pass, apart from those for overload, which did not run. Four needed the source tree
  beside the program, and 13 an upgrade step: the pull secret at origins (10), `?sources=` (2), and protocol version 3 (1).
- The five reproductions of broken promises of 0.3.0 pass, one run each.
- Twelve runs with seeded faults, with one or three origins, played about 120,000 chunks. None was wrong, reordered, doubled or
  missed without a log entry. No change of account omitted a frame, and eight drains of a full cluster harmed nobody.
- The checker's other reports had these causes. An edge's crash at a session's end loses its minute, which the manual now says. `end-match` took
  effect about 3 s late while a scheduler was paused. Not traced: edge exports of up to 114% under link faults, where the counter omits
  TCP; fog exports of 97% with paused players; and 2 and 4 plays missing from `sessions` under link faults.
- Two further runs were discarded, because they restarted players, which the harness does not support.
- `fetch --output` had each frame once after stalls, also with a rotation, a break, a leader's crash or a slow failover.
- Four players of one account outlasted a break, crashes and pauses of all edges, and 24 crashes of the app. A fifth stopped within 14 s.
- Through nginx, a revoked account and the previous match's URL got no new segment after 16 s, with the first packager isolated, killed or paused.
- `preflight` failed under twelve other faults, and the cluster admitted the 30 viewers that it predicted. `set-rollout` caused no skip.
- The state of 0.3.0 opened whole again, with one and with three origins.

## The changed tests since `571c741a`

| Test | Verdict |
|---|---|
| The three stress floors | As strict. Seeds 1 to 6 of `edge-only-surge` carry 482.8, and 480.8 with 0.3.0. The other two were not measured again |
| `SessionCountTest`, `test_match_gets_no_bytes_of_the_previous_one` | Stricter: exact sums, and no expected failure |
| `LeaderWithOneLateRenditionDoesNotMisalignItsSuccessor` | Weaker, and justified: new tests require no loss, and keep 1 s at a skew of 0.8 s |
| `wait_not_reported`, and the exemptions for controls | Justified: each needs a delayed answer, a command or a change of account |
| `PlayerReleasesNoChunkOfTheBreakIfTheOriginAppliesTheEndLate` | Inverted, which is find 13. It should still limit the played chunks |
| `LeavesTheReserveOfSmallFullEdges` | Weaker: nothing limits the further viewers. Both successors should allow at most 2 |
| `PolicerLowersOnceAlthoughItBuildsNoQueue` | Weaker: nothing limits the skips. It should bound them, and allow none in the last 5 s |
| `ConsecutivePollsReportEveryOpenRange` | Rightly deleted, but no test now restarts a packager with several open ranges |
| `VirtualDisk` | Weaker: a write that starts with an index record has no jitter. A second generator would keep the seeds too |
| The ledger's limit by used slots | Deleted with [that limit](receipts.md) |

## The tests made strict again

| Test | Change, and how it was checked |
|---|---|
| `IsolatedEdgesTest` | We expected `played_count <= due_count + 1` to hold in the inverted test. It does not: edges that return deliver what the origin sealed before it had `end-match`, and the player played 20 chunks more. That test now limits the last played sequence to the origin's end. `PlayerPlaysNothingAfterEndMatchIfNoEdgeDelivers` has the bound, with an outage that outlasts those chunks' deadlines |
| `end-match` | It exits with 1 unless the active origin, or every origin, confirms. Any one origin would not do, because a standby does not end the match |
| The two tests of small full edges | Each run's excess must be from 0 to 2 |
| The two tests of a policer | [At most 8 skips](bugs/policed-viewer-skips-before-switch.md) in a run, none in its last 5 s, and no jump of frames without a skip |
| `ARestartedPackagerRestoresEachOpenRange` | New: three open ranges, two of them from one section. It fails if a restart restores only a section's first cue, which the 12 cases with a break in their name do not notice |
| `RelayedIndexTest` | It passed without the relay if the outage ended up to 2.5 s after the origin's restart, and failed from 3 s. It now waits for 4 s, and has a control run that drops the records. With the relay disabled in the source, it misses 19 chunks and fails |

Three further changes were reviewed.

| Change | Verdict |
|---|---|
| `record_late_skip` (`819823fd`) | As strict. A late skip joins its segment, and passes the same checks as any other: played, repeated, unpublished, between matches, and requested. Like those, it has no time limit once it is logged, except after an absence. It had no unit test, and now has two |
| `has_released_later_match` (`8723f2fe`) | Weaker, and justified. It excuses only the chunks after a player's last release, and only if that release precedes the time by which every live origin must have `end-match`. Such a chunk may belong to the earlier match. It is wider than needed while a standby lags, because the leader alone decides. Two new tests fix the boundary: no violation if the origin gets the control at 8 s, and 30 if at 7 s |
| `ExpiredTokenTest` | Stricter for an expired token: it uses a real one, and checks the cause, one notice, and that nothing plays. It observes the break for 60 s instead of 9 minutes, and no longer covers a denial with another cause during a break |

## Not reached in the second pass

Overload, CMAF, the CDN fallback in a browser, modified clients, full disks under receipts, links with a delay, and all commits after `f02f8d14`.

# Third pass: push ingest, the CDN, the library's URL and the defaults

The programs were from `461ddedd`, in private network namespaces on a busy machine. The fixes of 15 to 20 were rerun on real processes.

## Finds of the third pass

| | Trigger | Result | Without the trigger | Fix |
|---|---|---|---|---|
| 15 | A DASH packager repeats an upload while the origin still has its first connection | The origin waits for that connection, and loses three segments of each track | Complete if the first connection closes | After 300 ms without a byte, the reader continues in another upload that has the same prefix |
| 16 | A duplicate of a complete HLS segment is interrupted | It replaces the segment. Four segments are lost, and the playlist for 4 s | Complete if the duplicate completes | The same, at once |
| 17 | An HLS packager repeats its initialization segment and its last segment | The origin takes that for a restart, and removes the other tracks' unread segments | Complete without the initialization segment | Open segments stay, and so do unread ones that started at most 1 s after the repeated one |
| 18 | A pushed media playlist has absolute URLs, and a name without `.m3u8` | The key reaches viewers, the origin's log and `/status` | Status 400 with that suffix | The check also covers uploads that start with `#EXTM3U` |
| 19 | `set-rollout` 0, then 100 | The library's HLS joins two partial frames, which damages up to 22 frames, for 5 of 5 players | Intact after a pause of the edges, which has skips | `FrameSource` restarts at a discontinuity that omits sequence numbers |
| 20 | An app reopens the library's URL after the notice `waiting` | It counts as a polling client, and gets the stopped playlist instead of the CDN | A player that has not played redirects | The URL is always the multivariant playlist, which no client polls |
| 21 | The `input` of a deployment has a push key, an RTMP key or a token | `/etc/fogrelay/origin.toml` has mode 0644 | `fogrelay up` writes 0600 | Mode 0640, with the service's group |

For 17, removing nothing until the bytes differ was rejected: a restarted packager's first segment can equal the old one although its
second does not. A wrong start: the first synthetic initialization segments had no `ftyp` box, so the origin let them expire, and every
restart of an origin seemed to stop the stream.

## What held in the third pass

- **Push ingest**, as chunked DASH and HLS: reconnections, two packagers with equal bytes, a retry with other bytes, ten irregular paths
  and five wrong keys. No response or stored object had wrong bytes. With three origins, killing each in turn cost no object, and
  neither did pausing each, in DASH. A lone origin loses the uploads that start while it is down.
- **The gateway of `fogrelay play`**, in both formats: every object arrived whole while the edges were dead or paused, the origin was dead or
  paused, the match had ended, or the rollout changed six times. That also held while each CDN in turn closed connections, answered 503 or
  stalled. A stall delayed objects by about 3 s. A CDN with other bytes caused an abort and no mixed object. No cookie or token reached a CDN.
- **The library** gave equal CMAF objects under the rollout, pauses of the edges and faults of the origin, but aborted the DASH responses in
  progress, also when it left the rollout. Its HLS had only source frames around dead edges, a restarted origin, a suspension and a break.
- **Both pages in Chromium** stopped for 1 to 2 s when the edges died or paused, and for 5 to 6 s when the first CDN then did. A change of the
  rollout left no second without a frame. They always returned.
- **The rollout** selected the same accounts twice, outlasted the edges' crash and an empty disk, and caused no skip.
- **Guards.** A modified fifth stream ended within 18 s with each scheduler down. One lease fell from six streams to three in 45 s, and stayed there
  when all schedulers restarted. A stolen site's old controls had no effect, also on an edge or scheduler with an empty disk, and it got
  nothing after a rotation. If the lone origin loses its disk while all servers restart and one of two sites is gone, nobody is admitted, as the runbook says.
- **The dashboard** kept its samples and incidents through SIGKILL, and left an incident without an end if it was down then. `preflight` failed for a
  paused origin, a dead edge, frozen joins and an idle fleet.
- **Defaults.** Seven open or keyless inputs were refused. `fogrelay up` listened only on loopback. No document without a credential named a revoked
  account, and token files had mode 0600 even over an existing file.

## Observed and not changed

- `preflight` exits with 0 at `set-rollout 0`, with a note, even if the cluster has no CDN.
- `play --events` truncates an existing file, although `--output` refuses one.
- `--output` has one partial frame where the player left the rollout, as at a skip, and its events name no gap there.
- `sessions` can count one or two plays more than the events of a player that stops on SIGTERM. The player probably counts chunks after its output has ended.
- The manual still warns that an origin cannot detect an outdated HLS initialization segment if the packager restarted while it was down.

## Two changes of the checker

| Change | Verdict |
|---|---|
| A new acceptance after a change of account (`8a3fe1ca`) | As strict: it only adds acceptances that an edge has sent. But the reset of a silent player also cleared its id, so a held admission counted as a new one, and could be reported as `returning_player_overtaken`. Now fixed, with a test |
| Announcements from index records (`18b90b46`) | As strict, by reading. A record's predecessor is what an epoch start named, and records also cover match ends and other tracks. More announcements only remove excuses. An edge now sends one only on request, so a chunk that no player asks about stays unknown to the checker. `recovered_sequence` and records for fog nodes are not counted, and had no earlier equivalent |

## Not reached in the third pass

Firefox, HTTPS CDNs, signed overflow URLs in a page, cut links, load, push ingest with a ladder or HLS parts under faults, full disks,
and forged receipts under faults.

# Fourth pass: threads, local admission, loans, the step down, updates and rehearsals

The programs were from several commits between `50b4a2ed` and `9e33f649`, in private network namespaces on a busy machine.

## Finds of the fourth pass

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 22 | 7 of 20 fog nodes fail, and the edges can just replace them | 7 to 16 of 44 viewers step down for a few seconds. The checker permits it, because edges refused them. The hold raises the median delay from 470 to 780 ms | With `low_delay`, and at `461ddedd`, nobody switches or skips | Open: `test_hold_causes_few_further_switches_if_it_saves_no_skip` |
| 23 | A drain of a full cluster | One or two viewers stepped down in 7 of 24 drains, and one skipped two chunks | 0 of 8 with `low_delay`, and at `461ddedd` | 0 of 16 since `bd8479dd` |
| 24 | The highest rendition of a full cluster returns after 75 s | At `9e33f649`, one of 37 viewers stayed lowered for 50 s, while three new ones were admitted to that rendition | Three repeats passed, as did three runs of earlier commits and two of `461ddedd` | Open, seen once on busy cores, not traced |
| 25 | `fogrelay play` gets SIGTERM while it holds a keyframe | `sessions` counts 3 or 4 plays that the output and the events lack, for half of the players of a full cluster. The player releases the held interval at once, and the output ends at its first frame | Exact with `low_delay`, and before the hold | Open |
| 26 | A lone edge without fog nodes loses 35% of its link, and four viewers lose 30% of their packets | One admission breaks `admitted_during_overload`, on one seed of six. It was three at `461ddedd` | No violation with three edges | Open: `lone-edge-slow-link` |
| 27 | `fogrelay update start` gets a truncated program | It signs and offers it | | Fixed, and checked with all five architectures. It still accepts any other ELF program, from which nodes roll back |

## What held in the fourth pass

The cluster had three renditions, four sites, 44 to 60 players with churn, and 20 or 26 fog nodes whose slots were all taken. All nodes
belonged to two sites, so the other two schedulers had only borrowed ones. A checker compared every frame with the encoder's.

- **Faults.** About 75 faults killed, paused, restarted or isolated edges, lenders, borrowers, origins, whole sites and 35% of the fog nodes.
  Others were a partition between lenders and borrowers, 15% loss, edges on half their CPU time, a drain, a key rotation, revoked nodes, and
  `end-match` 0.7 and 2 s after a power cut. Some runs had three sending threads per edge, three origins, or three schedulers in one site.
  Of about 380,000 played chunks, none was wrong, reordered, doubled, or missed without a log entry. Players skipped while they or all edges were paused, isolated or lossy.
  In one further case, 48 viewers skipped when fog nodes were isolated. Eight scripts had just started on the same cores, and all edges lowered their capacity to an eighth
  for a second. Three repeats without that load had no skip.
- **Caps.** No edge exceeded 98.1% of its cap in a second, and no fog node 98.8%, by the kernel's counters at four samples a second.
- **Credit.** `fleet export` had 99.7 to 100% of the fog bytes that the kernel counted, also with killed lenders. The skips in `sessions` equalled the players' events.
  A run that also emptied an edge's and a scheduler's disk had 95% of the fog bytes and 78% of the edges', which we did not trace further.
- **Liveness.** No player that joined over 5 s after a power cut sent a datagram to a dead node, borrowed or not. Revoked nodes had no subscriber after 15 s.
- **Earlier bugs.** The 42 reproduction scripts for delivery, admission, accounts, restarts and renditions pass, apart from find 24. Eight had to be repeated after the machine's disk was full. Those for overload need ten cores, and did not run.
- **`fogrelay rehearse`** gave a clear error for 20 kinds of bad options and 3 of bad records. It exited with 1 for paused edges, a paused origin, a stopped
  cluster and SIGTERM. Its counts equalled the edges', except that two rehearsals at once each see the edges' sum.
- **Updates** installed and confirmed a program, also with a slash after `update_url`. Nodes kept serving with a missing manifest, a full disk and a `noexec`
  mount. Five kinds of bad configuration were refused with their cause.

## `admitted_during_overload`, with planted faults

One build had both the rule of `461ddedd` and the new one, and four faults that could be switched on: an edge ignores its own overload, ignores the
cluster's shortage, serves later joiners while overloaded, or gives joins an unlimited budget. It ran about 180 simulations.

| Runs | Old rule | New rule |
|---|---|---|
| All four faults, 48 random schedules | 115 admissions in 16 runs | 100 admissions in the same 16 runs |
| All four faults, a full cluster: alone, with a slow edge, with a power cut | 5, 14, 22 | The same admissions |
| The same cut with a ladder | 6 | Those and 3 more |
| All edges slow; the first three faults | 3 | The same admissions |
| One slow or busy edge beside others with room, and hopeless or lossy lines; four scenarios | 2 to 18 | 0 to 3 |

**Verdict: it protects admitted viewers as strictly, in every run that we made.** It reports fewer admissions, but only where other edges had room.
In the last row, the admitted viewers on good lines played every chunk on time, with and without the faults. No run in which the faults harmed
such viewers was reported by the old rule alone.

- Neither rule sees an overbooking whose admissions precede the overload. With only the unlimited budget, up to 3.8% more chunks were skipped, and only `timeliness` broke.
- By reading: an edge does not serve the players of the fog nodes that it feeds. If it delays its feeds, the rule applies only once those players skip at a saturated edge.
- **The tests had become weaker.** With the first three faults, the old rule failed two scenarios of `test_overload.py`, and the new one none.
  `all-edges-slow` now fails then, on two of its six seeds. No scenario failed for only the stripes to later joiners; unit tests cover that.

## The changed tests since `461ddedd`

| Test | Verdict |
|---|---|
| `test_a_server_with_too_few_cores_drops_its_input` | Weaker for a saturated server, and stricter for an idle one. The edge has 4.5 s again. The scheduler's 4 s is justified: it sheds handshakes, and measures 4.1 s |
| `SiteLocatorTest` for 300 sites | As strict for random distances. A neighbor on the grid is 2 ms away under 10 ms of jitter. The limit on probes was lost, and is now 150 instead of 600 |
| `InputFilterTest` | Weaker without need: the replies' order held in 1,600 runs, and is checked again |
| The loaders' stalls | Any stall was only an expected failure. A sum of 2 s now fails |
| `RepeatedRestartOffsetTest` | Justified: it checks the headroom instead of its proxy. The earlier limit of 2 further viewers would now fail with 3 |
| The two tests of a lease's streams | Stricter on average, from 3 streams to 2. Weaker at the peak, which nothing limits now, and the unit test starts to measure after 80 s instead of 40 s, because the burst tripled |
| `PlayerWhoseRepairsNeverArriveBacksOff` | Replaced by a narrower case: only edges that answer late |
| `RepeatsTheLeaveMessagesThatWereLostWhileUdpWasBlocked` | As strict: a lower share of played chunks, but no skip |
| `CountryTest`, `OverloadDetectorTest`, `LenderDirectoryTest`, `LedgerTest` | They follow the new designs. A silent pool lends nothing now, and a refused player costs joins one stream instead of stopping them |
| The recorders: secondary stripes, repairs inside updates, priority packets | As strict, by reading. `has_subscribed` accepts every secondary index of a ticket, requested or not |
| `NoSessionEndsWhileTheEdgeIsFrozen` | Weaker by 2 s of recovery, and recorded as an open bug. It now covers four durations, limits the viewers that still skip to four, and then allows none |
| The rates of two viewers on one line | A mean over 20 s replaces one instant, with the same limit |

## Not reached in the fourth pass

Browsers, CMAF and 160 tracks under faults, links with a delay, a server at its real CPU limit, updates on router builds, and the gateway mode.

# Review of the last changes of tests

A model that wrote none of these changes read them at `688ac30c`, and ran nothing.

| Change | Verdict |
|---|---|
| `test_plan_of_a_scenario_is_within_3_percent_of_bench` | As strict for two cases, in which `OpenBugError` is an ordinary failure. Weaker for `half_of_the_fog_unreachable`, which now fails only beyond 4%. Justified: seed 8 missed 3% before the redesign too. The error did grow, from 2.9 to 3.4% to 3.2 to 4.0%. The mark is not strict, so a fix will go unnoticed |
| `open_bug_rule` of `lone-edge-jitter` | Weaker: it excuses `window_p99_over_3_s` on all eight seeds, though only seed 4 breaks it. Every other rule and the three floors still apply, and those bound the skips. Justified as an open bug. But 3 of 48 seeds against 2 cannot exclude a regression, and seed 4 passes without the request budget |
| `test_control_traffic_keeps_no_viewer_below_its_entitlement` | Stricter: all 12 seeds must keep the three rules |
| Nine schedules moved to `scenarios/random/` | Stricter. Three of their bugs keep an expected failure with another seed, and the CPU limit keeps its third schedule |
| Five schedules moved to `scenarios/known-bugs/` | Weaker: each passed, and may now break its named rules any number of times. That is an accurate record, but nothing shows that they are no regressions. 10371 is not traced, and `transient-9609694` was the passing test of slow restoration |
| The rules of four known schedules | Weaker for 9700343 and 9700537, which may each break one further rule of repair requests. Stricter for 14000941. 15001817 names another rule of restoration |
| The limits of `97eba3cd`: a saturated edge's 4.5 s, 150 probes, the replies' order, 2 s of stalls | All stricter. The sum of stalls has no allowance for a stalled host, so it can fail on a busy machine |
| `test_hold_causes_few_further_switches_if_it_saves_no_skip` | New, and a strict expected failure. It limits only the default run's switches, and not its skips |
| `PlayerSupply` counts secondary stripes | Weaker, and justified: the player does have those sources, so a withdrawal or shortage ends earlier. It counts the lesser of the requested and the granted number, by distinct index, on one track, and only from a live, reachable session. A raised `secondary_limit` counts only from the next check, which errs towards a violation. A node that grants secondary stripes but sends only its primary one passes as supply, and then only the rules for skips apply. No unit test of the checker has secondary stripes |
