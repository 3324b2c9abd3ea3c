# With open GOPs and a second language, the browser player's overflow can freeze for 5 s.

Status: open. Area: Page and packager.

**Found by** a model tester, in 4 of about 25 runs of 100 s, in Firefox and Chromium. One had no version for starting yet. The page
recovers when it seeks to the live position.

**Cause.** hls.js did not request the last video part of a segment, nor any later one, although it reloaded the playlist. Perhaps
it [takes the segment for complete](../page-recovery.md#a-segments-last-part), because under 0.2 s of it are missing.

**Not attempted.** The cause is unconfirmed: in one stall with a probe, no append had left a segment complete too early.

**Test.** `test_overflow_with_a_second_language_does_not_freeze`, an expected failure that is not strict. It froze in 2 of 26 runs, for
2.7 and 6.9 s, with three runs at a time on two cores. Both freezes came soon after the selection of the language, and the page
restarted its video. The requests were not recorded, so it is unconfirmed that a last part was missing in them.
