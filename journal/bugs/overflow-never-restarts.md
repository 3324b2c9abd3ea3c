# A waiting page never restarted the overflow after an ended playlist or a CDN outage.

Status: fixed. Area: Page and packager.

**Found by** a model tester. After a break of 0.5 s, or an outage of 7 s, no picture returned.

**Cause.** Only a fatal hls.js error caused a restart, and neither the end nor an endless seek is one. Why hls.js enters
that seek was not traced.

**Fix.** The page restarts at the end, and after 6 s without progress, which doubles up to 24 s. It does not replay an
ended or unchanged playlist.

**Test.** `test_overflow_plays_the_next_match_and_no_ended_one` in tests/e2e/test_web_recovery.py. Also
`test_overflow_restarts_after_a_stall_without_an_error`.
