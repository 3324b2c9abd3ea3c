# With HLS and several languages, the pages froze for 1 to 4 s, above all after a pause of the encoder.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The picture resumed, and then stopped for 2 to 3 s.

**Cause.** There were two. At each reload, hls.js compares the date of the first audio segment with that of the middle
video segment, so a pause between them moved the audio by its length. And the page's own playlist loader deferred the
video playlist while an audio part was being appended, which hls.js does only after the video. That deadlock lasted
until the loader's timeout of 1 s. It needed no pause, and the overflow uses the same loader.

**Fix.** `ContinuousDates` gives hls.js dates that follow the media time, and maps them back for the displayed delay. A
playlist waits only for its own parts. With the first change alone, most of 15 runs still had a freeze outside the pause;
with both, 0 of 12. Restarting hls.js, removing the dates and aligning by sequence number had all failed before,
probably because of the second cause.

**Test.** `test_second_language_plays_on_after_a_pause_of_the_encoder`,
`test_an_audio_part_defers_only_the_audio_playlist` and `test_playlist_dates_follow_the_media_time_across_a_pause`.
