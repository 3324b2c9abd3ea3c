# Review of the tests and checker rules that changed last in 0.4.0

A model that wrote none of the changes read each change of an existing test, a checker rule, the independent check and a saved schedule from
`7025f2c6` to `0a9ad71c`. Its verdicts are model-labelled. **None of the changes hides a wrong answer that we could find.** `stress_floors.toml`
is unchanged. No saved schedule's seed or events changed. Several tests are weaker, and are marked so below. Earlier versions of the tests were not run again.

## The simulator's checker

The four corrections had no unit tests. `71de31a7` adds them, with planted faults beside the accepted cases.

| Change | Planted fault | Verdict |
|---|---|---|
| `40b5c8ef`: `start-match` ends a match whose `end-match` reached no server | An end before that command, and one after a `start-match` without `end-match`. Both are reported | Kept |
| `40b5c8ef`: an isolated origin's use of a key does not count | A use just before the partition ends, and one while only the edges are cut off. Both are reported | Kept. It excuses a real exposure that no control can prevent; see [below](#the-content-key-across-a-restart) |
| `40b5c8ef`: a paused browser closes its connections before it reads | None. The harness's order changed, and no rule | Kept |
| `f299cf31`: a server may withdraw the stripes of an ended match after a short break | A withdrawal before the break, and one from a session of the next match. Both are reported. **One that comes 13.8 s after `start-match`, from a session that never ended, is not** | Kept, but wider than it needs to be: it has no time limit. It matches promises.md. In the 25 saved schedules with `end-match`, only one needs it: for up to 2.2 s after `start-match`, and all of those sessions then end |
| `edd6aba0`: a player may learn the end of its match after a denial | An end whose only break preceded the last play by 8 s. It is reported | Kept |
| `7fd5c135`: the chunks between two accounts, after a wait to rejoin | 62 skips around the change. Only the 14 whose deadline follows it are excused | Kept |
| `973a81ff`, `fc28fe99`: linear checks and packed lists | The existing ones, which now run with both ways of merging | The same rules |

## A join's start in the past

`bc8b25ca` and `4ead318c` changed no rule. The first due chunk is still at most one keyframe interval after the admission, so a start that is given up
hides no due chunk. A skipped catch-up chunk must be logged and is checked, but it counts in neither `skip_free_fraction` nor the delays. More joins
now have such chunks, so we counted `catch_up_skipped` at `4ead318c`:

| Scenario, scale and seed | Sessions | Catch-up skips | Other skips |
|---|---|---|---|
| `real-final` and `real-final-browsers`, 0.15, 9102 | 640 each | 0 | 0 |
| `real-final-slow-lines`, 0.15, 9102 | 652 | 5 | 23,219, as some lines are below the bitrate |
| `match-day`, 0.05, 9101 | 214 | 3 | 140 |

The last run also breaks `rendition_lowered` 9 times, from 29.3 s on. It does so 9 times at `5cf1e840` and 14 times at `7025f2c6`, so that is
not new, but the known issues had listed it as no longer reproduced. We did not trace it.

## Other tests

| Commit | Change | Verdict |
|---|---|---|
| `6dca6bc7` | Two viewers on one line must skip nothing | Stricter |
| `6dca6bc7` | After a break, no join is admitted for 6 s instead of 10 s, and then one if a feed has moved | **Weaker by one admission.** It accepts a move in either direction. The promise, that nobody skips afterwards, is still asserted |
| `4b6a8ba0` | One pass over the policer's trials | The same 100 trials and limits |
| `e6b8e3da` | HLS overhead over whole parts | A measurement, not a test. Both counts now start at the same byte |
| `99cb1706` | The independent check on protocol 3 | No limit changed. A datagram is ignored only if its source and destination are the same socket. With `--delay-ms`, the RTT grows by the real delay |
| `84c5f6a5` | `RelayedIndexTest` expects over 18 plays instead of over 18 skips | As strict. Those chunks can now be decrypted. The counts of unlogged chunks, 0 and at least 15, are unchanged |
| `bc8b25ca` | `FirstChunkHasItsRenditionIfTheRepliesToTheJoinAreLost` joins at another time | It still reaches the wait for a keyframe that it tests |
| `bd8adaa5` | Batched repairs cost CPU time in `RefusesRepairsAndKeepsEveryGrantWhileCpuTimeIsShort` | The same assertions. A new test has the old workload |
| `69e29636` | The punch test's fog nodes have a real-time priority | **An easier workload.** The failure that this avoids has its own strict expected failure and a known issue |
| `e75d060d`, `23b6f88b` | Shaka Player's restored configuration replaces its return to the highest rendition | **Weaker** about the picture. It asserts all that the loader controls |
| `282a41c7` | The surge detector's tests name the lost nodes | The same limits |
| `b13de44d`, `a7ff5c36`, `5cf1e840`, `9924b6ea` | Expected failures became assertions, and a test gained a case | Stricter. The test of `5cf1e840` is skipped by default |
| `842c5170` | A dilated test names its lag, 5 ms instead of the default of 6 ms | The limit of a valid run is unchanged |
| `8626df32` | Recordings of protocol 3 | Stricter |
| `ce595825` | `MatchEndLogTest` aligns the play counts after its joins | As strict about the match's end. It first asserts the same last chunk and no skip |
| `f464a9ad` | The ingest tests' late join waits for a later keyframe | The same assertions. A join within the first keyframe interval after the fault is no longer covered |
| `89bff5a9` | Late punches come from a delay, not from paused processes | The same assertions and strict expected failure |
| `85f336ba` | The test of address families pins the sites and the width | **An easier workload.** Borrowed nodes have their own strict expected failure and a known issue. The slow widening of a site's own nodes is only in the journal |
| `e1af7b69` | Seven schedules moved into `known-bugs/`, and four out | Reported, not fixed. An expected failure names only its rule, so it does not bound the number of violations. We did not repeat the author's comparison on other seeds |
| `e1af7b69` | `test_control_traffic_keeps_no_viewer_below_its_entitlement` allows 4 of 12 seeds to fail, as an expected failure | **Weaker, for a real regression** of a documented promise. The known issues list it |
| `e1af7b69` | The locality test limits the mean of ten seeds to 0.05 | **Weaker for one run**, which now has no limit. All ten must carry everyone |
| `e1af7b69` | The hold test uses ten seeds; the router test waits 5 s for a fog share of 0.95 | The first is still an expected failure. The second accepts any window that reaches the share, and still requires flawless playback |

## The content key across a restart

With `ea8e52ad`, an origin keeps its key across an outage of under 30 s. We killed one or three origins for 5 s around a break, after half of the
tokens had expired, and printed the key of each sealed chunk.

| Case | Runs | Result |
|---|---|---|
| The break lies within the outage, or outlasts it | 12 | The first chunk after the restart has a key that no earlier viewer has |
| The origins also restart cut off from the edges, or three restart cut off from everything | 4 | The same |
| A lone origin restarts cut off from everything, for 2 or 5 s | 2 | It seals 4 or 18 chunks of the next match with the old key. In the longer run, players log them as skips that break `no_edge_asked` and `skip_before_deadline`, which resembles `random-100043330` |
| A restart 277 s into a key's 300 s | 2 | The key is replaced at the restart, so it is not prolonged |

In the six runs with a partition, which we traced, the four viewers with expired tokens were denied and played nothing of the next match. We did
not try a modified player. The sequence number is the nonce, and a restart begins a new epoch, so no keystream is reused. A running origin that is cut off across
a break has the same exposure. [threat-model.md](../../docs/threat-model.md) did not state it, and now does.
