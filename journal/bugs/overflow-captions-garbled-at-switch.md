# The overflow's captions had repeated characters at a rendition switch.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The text was "ABABCDCDEFEF" at 5 of 10 switches.

**Cause.** hls.js loads the same time again in the new rendition. The page omitted such frames, except in the last 0.25
s, where it expects reordered ones.

**Fix.** It also omits a frame within 16 ms of one that an earlier part has supplied.

**Test.** `test_overflow_decodes_the_captions_of_a_repeated_frame_once`.
