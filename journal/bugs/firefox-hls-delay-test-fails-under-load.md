# With a slow encoder, the HLS page showed a delay that was up to 1 s too high.

Status: fixed. Area: Page and packager.

**Found by** a model tester, as a failure in about 1 of 37 runs of
`test_page_shows_the_true_delay_and_recovers_from_a_skip_and_a_hung_player[firefox-hls]`. With 8 runs at once on 3
cores, 9 of 32 failed.

**Cause.** In 7 of them, the match clock fell behind real time. The page took the delay from the playlist's dates, which
follow only in steps of 1 s. The other two were the test's: it parsed the dash that a stalled page shows, and read the
bar code during a seek, when `drawImage` draws nothing. Frames out of order, which the tester saw, did not recur in 54
runs. Seeks were a wrong guess for those: none went back, but a starved Firefox reports frames ahead of its clock.

**Fix.** The playlists of `fogrelay play` have a comment with each part's origin time, which the page uses for the delay
and the captions. The test omits unreadable frames, and waits for a figure within its unchanged timeout.

**Test.** `HlsServiceTest.ListsTheOriginTimeOfEachPart` and `test_playlist_dates_follow_the_media_time_across_a_pause`.
