# With open GOPs, a replay in Chromium returns to the live position.

Status: open. Area: Page and packager.

**Found by** the work on [open GOPs](../open-gop.md). 8 of 8 seeks by 3.3 s restarted the page's decoder.

**Cause.** Chromium stops at a reference to a missing frame, and only the first GOP in the buffer has those references
removed.

**Fix.** None was built. Removing them in every GOP would drop each GOP's leading frames from live playback. Otherwise
the worker would have to keep 60 s of input, and remux it at each seek.

**Test.** `test_replay_plays_open_gops` is expected to fail.
