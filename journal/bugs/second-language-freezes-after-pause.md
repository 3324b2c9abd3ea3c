# With HLS and a second language, the page of `fogrelay play` freezes again after a pause of the encoder.

Status: open. Area: Page and packager.

**Found by** a model tester. The picture resumes, and then stops for 2 to 3 s.

**Cause.** hls.js misplaces the separate audio playlist; see [page recovery](../page-recovery.md). At each reload it compares the
date of the first audio segment with that of the middle video segment. With a pause of 4 s between them, it moved the audio by 4 s.

**Fix.** None. Restarting hls.js and removing the dates both failed. Aligning the playlists again by sequence number, at
`AUDIO_TRACK_UPDATED`, left a freeze of over 1.5 s in 1 of 16 runs, against 4 of 10 without it, and one of 0.5 to 1.2 s in 12 more.
Their cause was not traced, so that change was not kept.

**Test.** `test_second_language_plays_on_after_a_pause_of_the_encoder` is expected to fail.
