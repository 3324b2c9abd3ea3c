# Audit of the known wrong answers

A model tester that wrote none of the product code checked the fixes for lost data and wrong answers, first at `b6db2d19` and then after the last changes
of 0.4.0. It used the unchanged programs as separate processes on six cores, while other work loaded the machine. All verdicts are model-labelled.

## The known issues of 0.3.0

These are the tests of 0.3.0 for lost data and wrong answers outside security and the manual's caveats. The old names began with `OpenBug`. Each body was
compared with its successor at `b6db2d19`, and each successor ran there. All are ordinary tests that pass.

| Test in 0.3.0 | Present test | Assertion |
|---|---|---|
| `AllServersRestartedJustBeforeTheEnd` | Same name | Stricter: every player, and an upper bound |
| `EdgesIsolatedForAWholeBreakReportTheLastChunksOfTheMatch` | `EdgesAreIsolatedForAWholeBreak` | An exact count, also with fog nodes. The skips may now follow `ended`, as the manual says |
| `LogsTheLastChunksIfTheMatchEndsBetweenTheSessions` | Same name | Stricter: an exact count |
| `random-14000286`, `random-14000641`, `random-15009503`, `random-15004431` | The same files in `scenarios/random/` | Unchanged schedules. Only `timeliness` breaks, which severe faults may do |
| `LosslessFailoverToALateStandbyLogsNoGap` | Same name | Equal |
| `ALaggingPackagerServesTheEndOfTheMatchAfterAFailover` | Same name | Equal. The setup uses a span record |
| `ABreakOutlastsALongOutageOfAllPackagers` | Same name | Equal |
| `CopyWithoutInputOmitsTheUnpublishedChunksOfACrashedLeader` | `CopyWithoutInputHasExactlyThePublishedChunksAfterALeadersCrash` | Stricter: also before the leader returns |
| `LoneOriginWithoutDiskClockOrEdgeTakesANewEpoch` | `LoneOriginWithoutDiskOrClockTakesANewEpochFromARestartedEdge` | Equal if the edge keeps its disk. The manual states the other case as a limit |
| `OriginWithoutStateUsesNoKeyOfARecentStart` | `LoneOriginWithoutDiskUsesNoKeyThatARestartedEdgeHasIndexed` | The same bound on a cluster, with the same limit |
| `SenderOfOneSecondSegmentsWithJitterIsNotDiscarded` | Same name | Equal |
| `LeaderWithOneLateRenditionLosesNoInput` | Same name | Equal, with the same skew of 1.6 s |
| `RenditionWithDifferentBytesCostsTheOthersNoInput` | Same name | Stricter: it also bounds the pause |
| `CountsNoPauseBetweenBurstsAtEightTimesTheDeclaredRate` | Same name | Equal |
| `NewHomeEdgeCountsChunksWhoseUpdatesWereLost`, `RestartedEdgeDoesNotCountChunksWhoseRepliesWereLost` | Same names | Exact sums of the stored records. They no longer check the edges' metrics, which the manual calls approximate |
| `test_match_gets_no_bytes_of_the_previous_one` | Same name | Equal. It also waits for the late bytes, and suspends the fog nodes so that they deliver nothing new |
| `PlayerThatExitsWithoutASchedulerLosesOneReport` | `PlayerThatExitsWithoutASchedulerLosesNothing` | Stricter: all credit in place of 75% |
| `PolicerIsNotReportedAsAShortage` | `PolicedLineTest` | Equal, with the same 100 trials |
| `test_stray_udp_sender_does_not_replace_a_paused_encoder` | Same name | Stricter: two configurations, and the log line |
| `RepeatsAnId3TagThatTheOtherRenditionLacks` | Same name | Stricter: the exact bytes, once |
| `ReceiptIsValidAfterARollbackToTheFirstRelease` | None | Deleted with the rollback of servers, which now needs a backup |

## Reproduction scripts at `b6db2d19`

| Scripts | Result |
|---|---|
| The five broken promises of 0.3.0, with three further triggers and three repeats of the rolling restart | Pass |
| An SRT sender's close, etcd's alarm, a cancelled splice | Pass |
| 154 earlier bugs | 140 pass unchanged, 13 after an upgrade step, and one shows find 1 |
| Four bugs under overload | Pass, but on six cores in place of the ten that they ask for. Their preconditions held |
| A soak of 50 players with old and empty disks, and two runs that overlap operations with faults | No wrong, doubled or unlogged chunk. With link faults, the edges' export was 105% of a counter that omits TCP |

The upgrade steps were the pull secret at origins (10), `?sources=` (2), and protocol version 3 in a script's own client (1). No assertion changed.
That agrees with [the earlier record](../tests-of-0.4.0.md#what-held-in-the-second-pass).

The fixtures of all four released formats open whole. The programs of 0.3.0 and of `b6db2d19` also wrote new state, with one and with three origins, in a
match and in a break. The present program returned the same `fetch` output, exports and audit entries, and kept the match and a revocation.

## A check of match ends on real processes

Each episode overlaps a break of 1 to 14 s, a change of account, or both, with one or two faults of 1 to 22 s. The faults cut off, pause or kill origins,
edges or players. One viewer's token expires before each break, and another exits at `ended`. The check compares each player's events with the origins'
manifests and the times of the operator's commands, so it does not rely on the stream index.

| Episode | `b6db2d19` | After the fixes |
|---|---|---|
| The origin is cut off for 16 s across a break, and a viewer's token expires | The last chunks stay unlogged | Logged |
| The origin is cut off from the edges and the operator across `end-match` | Players log five chunks of the break as skips | None |
| A viewer exits at `ended` while the edges reach no origin | Only a `gap` | The same, now stated as a limit |

Its first version omitted `--stream`, so `end-match` was refused while no origin answered, and the fix seemed to have no effect.

## Finds

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 1 | The highest rendition of a full cluster returns after 40 s, and the edges have restarted meanwhile | In 2 of 10 runs, three waiting players were admitted first, and two or three earlier viewers stayed lowered | Four runs without the restarts passed, but one of them also admitted two players, so the restarts may not matter | [Fixed](../bugs/slots-lack-their-unit.md) in `2b5d0011`; 20 of 20 runs then passed. The tester's guess at the cause was wrong |
| 2 | A player is offline for a whole break, and gets another account's token meanwhile | It never emits `ended`. Its skips are exact | The other players in that outage emit it | Not changed, and now stated in the manual |

## Reviews

| Commit | Change | Verdict |
|---|---|---|
| `b6db2d19` | `test_dash_source_plays` waits for six segments | Accepted, and stricter. At the live end, FFmpeg decoded 288 distinct frames of 500 both from the source alone and through the library. Two of the test's four video segments come from the source, and no test covers FFmpeg at the live end |
| `43da310b` | A gap is accepted while a browser replaces its connection to a restarted edge | Accepted. The manual's sentence on discarded stripes was narrower than the code, and was corrected |
| `975af657` | A restart may precede a player that waits to rejoin | Accepted: another rule requires that admission |
| `58a84702` | TCP frames for a killed player stay off its simulated line | Accepted: a real host resets those connections |
| `88f94a01` | A gap is accepted at a match's end if no edge had the end record | **Rejected.** It needed no fault, so it also excused a leader that never writes the record. `572cfd85` requires a fault, and is accepted |
| `aa0f74e9`, `65274ea4`, `598a980f` | Skips between accounts across an absence, a returning player's gap, and the order of two sessions of one instant | Accepted. The first two test the adjacent violation |
| `a84f94dd`, `940647f3` | A stripe counts only with a tag of the present session; an absence can end at `ended` or a denial | Accepted. The checker now relies on the keys that the player reports |
| `20039dca` | The track after a stopped one is due from the switch | Accepted |
| `0b5aaafc`, `de48dc93` | Tests change the match through its serial | Accepted, except that the replay test had dropped the case of an altered copy of a retained request. The state was unchanged in that case too, and `094c6648` tests it again |
| `0850735c`, `70c9a032`, `0254540f` | The expected failures of frames, audio and the overflow's freeze now pass | Accepted. A frame before a loss is shown only if the origin has confirmed its end. Audio after a packager's loss still differs, but has other names |
| `11d9fd87`, `2b5d0011` | Provisional channels at an edge that is catching up; the unit of slots | Accepted. The first was only read |
| `2c8bddbe` | Tests of a match's boundary | Accepted, and stricter |
| `d77eb6bc` | The lending test takes the median of ten seeds; two passing schedules became known bugs | Accepted, with the same limit. It has since gained a floor for the worst seed |
| `c0925f21`, `927f4f2c` | Fixtures get an index; a reverted change loses its tests | Accepted |

Three known issues of the skip log were closed wholly or partly by a changed rule or a stated limit. A `gap` without its
skips is now the accepted record if no server can name the chunks before the player exits.

## After the last changes

Each check ran once at `b278a148`. A step-down rule was reverted afterwards, in `927f4f2c`, and nothing was repeated there. The independent check had
`--delay-ms 20 --power-loss`.

| Check | Result |
|---|---|
| `processes`, seed 9201 | **Fails** `timeliness` in five windows, for 17 skips when all origins were killed. That is a known issue. No skip was unlogged |
| `ladder`, seed 9202 | Passes |
| `browsers`, seed 9203 | **Fails** "no session ends within grace" once; see below |
| 160 tracks on three origins; controls and `fetch` through power losses of three origins | Pass |
| Credit through a rotation with a crash of the schedulers or a power loss, and through a break with a crash | Passes, within 2% of the kernel's count |
| State written by 0.3.0, with one and three origins, and by `b6db2d19` | Opens whole |
| Match ends: three random runs of eight episodes, and the directed episodes | Pass |
| The eight scripts of 0.3.0's findings, and 153 of the earlier bugs, 13 with their upgrade step | All pass. The script for Vite and those for overload were not repeated |

The page that failed had been frozen for 22 s, so its session had expired. At its readmission it reports `waiting` and `admitted` in one instant, as it
did before. The rule permits that for 40 ms after the grant is on the wire, and the page took 60 ms. We judge the rule too narrow, and left it unchanged.

An earlier pass at `e6bc9572` put three checks on the six cores at once. `browsers` broke the same rule and two windows of `timeliness`, and the 160 tracks
did not play steadily. Each passed when it ran alone, `browsers` with the same seed. `processes` also had one unlogged chunk, of a player that exited with a `gap`
just as the origins returned, as [in an earlier run](../promises-under-faults.md#the-repetition-after-the-last-fixes).

## Missed

- About 70 files [name match state](../match-table.md), against a goal of 35.
- `MatchBreaks` and the three ways of sending counts are gone. The vote among edges remains, in `MatchEnd::is_report_confirmed`, for a match without an end record.
- The first table of the [known issues](../../docs/known-issues.md) has three new rows, for an origin that misses `end-match`.
