# With open GOPs and a second language, the browser player's overflow can freeze for 5 s.

Status: open. Area: Page and packager.

**Found by** a model tester, in 4 of about 25 runs of 100 s, in Firefox and Chromium. One had no version for starting yet. The page
recovers when it seeks to the live position.

**Cause.** hls.js did not request the last video part of a segment, nor any later one, although it reloaded the playlist. Perhaps
it [takes the segment for complete](../page-recovery.md#a-segments-last-part), because under 0.2 s of it are missing.

**Not attempted.** The cause is unconfirmed: in one stall with a probe, no append had left a segment complete too early.

**Test.** None.
