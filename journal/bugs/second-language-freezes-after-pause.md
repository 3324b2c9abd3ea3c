# With HLS and a second language, the page of `fogrelay play` freezes again after a pause of the encoder.

Status: open. Area: Page and packager.

**Found by** a model tester. The picture resumes, and then stops for 2 to 3 s.

**Cause.** hls.js misplaces the separate audio playlist; see [page recovery](../page-recovery.md).

**Fix.** None. Restarting hls.js and removing the dates both failed.

**Test.** `test_second_language_plays_on_after_a_pause_of_the_encoder` is expected to fail.
