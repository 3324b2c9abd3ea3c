# Fixes that are written, but not merged

Each patch in `unmerged/` still needs a full CI run and a tester. Most contain their bugs' journal entries and tests.

| Patch | Bug | State |
|---|---|---|
| `leases-without-serial` | An edge's upgrade ends the match for viewers with expired tokens | The model tester's case, unit tests and simulations pass. Real-time tests were not run |
| `backup-multiplex` | A backup with other program numbers changes the primary's channel | The tester's case and unit tests pass |
| `fetch-without-input` | `fetch` stays refused without input | Only a test that is expected to fail |
| `credit-after-rollback` | Subscriptions earn no credit after a rollback | Credit rises from 18 to 91%, but its unit test fails |
| `overflow-restart` | Overflow playback of an ended playlist never restarts | Not checked |
| `break-and-match-end` | Viewers stay on a stopped rendition after a restart in a break; skips around `end-match` | Unfinished |
| `link-estimator` | Wrong lowering, and the priority of a switch's first chunks | `DistantViewerOnAThrottledLinkSwitchesDown` and two of its saved schedules fail. A raise behind a policer skips 5 chunks |
| `strict-limits` | Loosened real-time tests | Never run |

Nobody but their authors has reviewed the tests and checker rules that changed after `93ab6606`.
