# A skip of an ended session was reported in the next session

Status: fixed. Area: Delivery.

**Found by** the saved schedule `random-100110147`: 35 times `skip_not_logged`.

**Cause.** `PlaybackLog` reports a skipped chunk once the chunk index names it. If the index arrived after the session had ended, the log
reported the skip as one of the current session. That session played another track, so its own skips did not match the log.

**Fix.** `end_session` marks everything before the playback position as late, like the other chunks that the log learns of after their
session.

**Test.** `PlaybackLogTest.SkipOfAnEndedSessionIsLate`.
