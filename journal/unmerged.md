# Fixes that are written, but not merged

Each patch in `unmerged/` still needs a full CI run and a tester. Most contain their bugs' journal entries and tests.

| Patch | Bug | State |
|---|---|---|
| `overflow-restart` | Overflow playback of an ended playlist never restarts | Not checked |
| `break-and-match-end` | Viewers stay on a stopped rendition after a restart in a break; skips around `end-match` | Unfinished |
| `link-estimator` | Wrong lowering, and the priority of a switch's first chunks | `DistantViewerOnAThrottledLinkSwitchesDown` and two of its saved schedules fail. A raise behind a policer skips 5 chunks |
| `strict-limits` | Loosened real-time tests | Never run |

Nobody but their authors has reviewed the tests and checker rules that changed after `93ab6606`.
