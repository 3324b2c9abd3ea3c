# Fourth review of changed tests

A reviewer who wrote none of the changes read every changed or deleted line of the tests, scenarios, tools and checker
from `e616f05a` to `6218b05e`, and six older changes. No floor was lowered. The earlier versions of the tests were not run again.

## The checker

Each correction has a unit test with planted faults beside the accepted case.

| Change | Verdict |
|---|---|
| A restarted edge ignores no packet of a browser's old connection (`loss_evidence.cpp`) | **Narrowed.** It hid two planted faults: a restart before the absence, and an edge to which the browser had no connection |
| A short header near the previous epoch's end belongs to that epoch (`packet_reader.h`) | **Narrowed** to a player that has heard of a new chunk within 1 s. After a planted outage, it hid `skip_not_logged` |
| Replacing a silent source ends a shortage (`86f74c42`) | Kept. A late replacement is reported, and so is one with 19 stripes, which is a new case |
| An inherited chunk is published if it is offered and audited (`InheritedChunkTest`) | Kept. Either alone is reported |
| A subscription before the admission belongs to the previous session (`find_grant_session`) | Kept. A player without an active lease requests none, and a revocation of a later one is reported |

With the narrowed rules on `83215c0c`, the false reports of 9700537 and 11000165 do not return. No saved schedule has a new violation.

## Other tests

| Test | Change | Verdict |
|---|---|---|
| `StandbyWithMuchEarlierInputOmitsNothing` | It checked the newest chunk's age 68 s after the failover, not 3 s | **Tightened.** From 3 s on, the age must be below 1.5 s. It reaches 1.4 s, above the old limit of 1 s, because the input is now delayed and not dropped |
| `AccountChangeToAnotherRenditionReportsAGap` | The old session could last almost 3 s | **Tightened** to one more chunk |
| `JoinOrderTest` | It lost the admission within 8 s after all others leave | **Restored** as a test of its own. The 30 departures are unchanged |
| The cases `chromium_default_priority` of the fixture `browser` | After one had failed, all could fail (`973aca3c`) | **Reverted**, except for one assertion. The replay's delay is an expected failure in that browser if the playback has restarted. That is still looser than before, and the restart is not fixed |
| `LineModel` of the link estimator | It reports each dropped packet as a repair timeout | It supplies a new input, sooner than a player would. The assertions are unchanged |
| `RestartPrecedesAPlayerThatWaitsToRejoin` | The opposite order | As exact, and the manual promises that order |
| The credit matchers of `34c2fb50` | 123 bytes are 120 and 3, with send times | Stricter |
| `test_switch_keeps_audio_frames_that_span_pes_packets` | Moved | Stricter: the same input and three more, and FFmpeg must decode without a warning |
| `test_control_traffic_keeps_no_viewer_below_its_entitlement` | Up to 12 seeds | Stricter: it passes only if the old seed and 11 more do. Only the old seed must admit all 100 |
| `IsolatedEdgesTest`, the reference filter's fuzzer | A tolerance of 1 chunk, not 20; an exception removed | Stricter |
| `NewLeaderListsTheLatestBreaks…` | 6 of 8 breaks, not 2 of 3 | The new limit, asserted exactly |
| `offline_relay` | It uses `WholeFrameCursor` | As the player's output does |
| `random-12000092` | Reseeded, and then replaced by 12000652 | Both seeds pass now. The replacement breaks the same rule |
| `random-9700537` | It breaks `join_unanswered` | Its two earlier rules are no longer allowed |
| `unmeasured-overload` | Only a comment | It still treats `decodable_chunk_skipped` as an expected failure |
| Other `OpenBug…` tests that were removed | They became ordinary tests | Their limits are unchanged or stricter |

The remaining changes follow an interface or add assertions.
