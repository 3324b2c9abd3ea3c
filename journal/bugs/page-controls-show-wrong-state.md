# The page's controls and messages were wrong in six cases.

Status: fixed. Area: Page and packager.

**Found by** a model tester. An invalid stream name stopped the player. Live did not end a replay after the match, and a
finished replay was not shown as live. A reload lost the quality limit. The sound button was off a phone's screen.
Frozen joins were called a full service.

**Cause.** The name check threw. Only a new segment updated the replay state. The limit was only in memory, and the
button was below a video of full height.

**Fix.** An invalid name is an unknown stream. Live seeks at once, and each status checks the replay. The limit is in
the URL, the button is over the video, and the message names frozen joins.

**Test.** The replay and stream name tests of tests/e2e/test_web_recovery.py, and
`test_quality_limit_outlasts_a_reload`.
