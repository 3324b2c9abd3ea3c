# In Chromium, the page of `fogrelay play` froze its picture for 3 s at a gap in the buffered video.

Status: fixed. Area: Page and packager.

**Found by** logging the duration of each wait in the real-time tests. `test_page_plays_through_damage_timestamp_steps_and_the_end_of_audio` got its frames
after either 8 or 11 s, against a limit of 12 s. On saturated cores, 6 of its 48 runs in Chromium failed.

**Cause.** Repeated frames and timestamp steps in the input left gaps of 0.08 to 0.44 s in the buffered video, but none in the audio. At such a gap, Chromium can play
the audio alone for 3 s before it reports an underrun. The page reacted only to the underrun. hls.js detects these gaps only if the audio has its own `SourceBuffer`.
Whether a run met a gap depended on the random time of the player's admission.

**Fix.** The page seeks by 1 ms once the position has passed the end of a gap without a seek (`VideoGapGuard`). As elsewhere, it does not seek in open GOPs.
In 144 runs, 16 at a time on 12 cores, the longest wait was 9.0 s.

The first guess was a slow start of the transcoder, because every failed run had switched to it.

**Test.** `test_seeks_once_after_playing_through_a_video_gap`, and the test above, which is unchanged.
