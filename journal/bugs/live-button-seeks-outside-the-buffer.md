# The live button could seek to a position without media.

Status: fixed. Area: Page and packager.

**Found by** a code review. If no further segment arrived, as after the match, the element stayed in that seek.

**Cause.** The target was 0.3 s before the last frame, even if that was in a gap or after the end of the audio.

**Fix.** The target is within the last buffered range.

**Test.** `test_live_button_seeks_to_buffered_media`.
