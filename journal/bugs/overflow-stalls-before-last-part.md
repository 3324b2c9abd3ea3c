# With open GOPs and a second language, the browser player's overflow could freeze for 5 s.

Status: fixed. Area: Page and packager.

**Found by** a model tester, in 4 of about 25 runs of 100 s, in Firefox and Chromium.

**Cause.** The log of hls.js showed it in 1 of 116 runs of 11 s. hls.js selects the next part by the end of its buffer. In its first
segment, the playlist's times lag the media by up to 0.2 s, because of reordered frames, and a segment's last part lasts only 0.08 s. If
that part was first listed together with the next segment, hls.js omitted it. The hole in the audio caused a seek, which Chromium
cannot decode in an open GOP, so the page restarted its video. The video's last part could be omitted in the same way.

**Wrong guess.** That hls.js [took the segment for complete](../page-recovery.md#a-segments-last-part). No trace showed that.

**Fix.** Both pages replace the selection of a segment's first part by that of up to 0.5 s of unloaded parts before it, if those
follow a loaded one.

**Test.** `test_overflow_with_a_second_language_does_not_freeze` now delays the playlist that would list the last part. It froze for 3.6
to 9.0 s in 7 of 12 runs before the fix, and in 0 of 12 after it, in Chromium, with four runs at a time on two cores.

**Not covered.** After a change of the language, hls.js can first load the audio of its start position. In 1 of 20 runs with that delay,
the buffer ran empty meanwhile, and the picture stopped for 1.5 s.
