# With open GOPs, the Live button in Chromium discarded the last 60 s.

Status: fixed. Area: Page and packager.

**Found by** a model tester who checked [open-gop-ends-replay](open-gop-ends-replay.md). The picture stopped for up to 2.5 s.
A rewind by more than 60 s also went to the live position.

**Cause.** The page filled a new `MediaSource` from its history only after a viewer's seek into the replay. Any other seek
into an open GOP restarted it without the history.

**Fix.** Any seek uses the history, and its target is limited to the last 60 s. An error in the first GOP of such a
`MediaSource` has another cause, and restarts the page as before.

**Cost.** None.

**Test.** `test_replay_plays_open_gops`.
