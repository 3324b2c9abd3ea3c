# Under CPU starvation, the HLS page in Firefox steps back or shows a wrong delay.

Status: open. Area: Page and packager.

**Found by** a model tester, in about 1 of 37 runs of the test below. With 5 runs at once on 5 cores, 0 of 40 failed. With
6 or 8 on 3 cores, 4 of 5 failed: three had a frame 100 to 290 ms out of order, and one showed 2.5 s for a measured 1.5 s.

**Cause.** Not traced. hls.js and `HlsEngine.followLivePosition` both seek, which is a lead for the order.
`max_wall_time_error` lets a playlist's dates be off by 1 s, which is a lead for the delay.

**Fix.** None.

**Test.** `test_page_shows_the_true_delay_and_recovers_from_a_skip_and_a_hung_player[firefox-hls]`, unchanged.
