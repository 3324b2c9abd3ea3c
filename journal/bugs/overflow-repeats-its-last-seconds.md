# A waiting page repeated its last 4 s indefinitely when the input of its rendition stopped.

Status: fixed. Area: Page and packager.

**Found by** a model tester, in 3 of 3 runs in which Chromium sent the sound through Web Audio. We first suspected the second
language, and then B-frames.

**Cause.** The media clock stopped just past the end of the playlist. hls.js then seeks back to its live position at each reload.
That counted as progress, so the page never restarted with a live rendition.

**Fix.** hls.js has no live position while the clock is up to 1 s past that end.

**Cost.** None.

**Test.** `test_an_underrun_past_the_playlist_causes_no_seek_back`.
