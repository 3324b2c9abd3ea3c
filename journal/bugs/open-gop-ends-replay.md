# With open GOPs, a replay in Chromium returned to the live position.

Status: fixed. Area: Page and packager.

**Found by** the work on [open GOPs](../open-gop.md). 8 of 8 seeks by 3.3 s restarted the page's decoder.

**Cause.** Chromium stops at a reference to a missing frame, and only the first GOP in the buffer had those references
removed.

**Fix.** The worker also writes the version of each fragment that a decoder needs to start in its GOP. The page keeps both,
and after the error fills a new `MediaSource` from the GOP of the seek. Removing the references in every GOP was rejected,
because live playback would lose each GOP's leading frames.

**Cost.** With open GOPs, the page holds a second copy of the last 70 s, which is 35 MB or more at 4 Mbps.

**Test.** `test_replay_plays_open_gops`. It now checks the position after two seeks instead of counting new media sources.
