# After a change of account, a player logged skips up to 2 s before their deadlines.

Status: fixed. Area: Delivery.

**Found by** a review of the checker, whose excuse `skips_between_accounts` hid it in 56 of 305 schedules.

**Cause.** The log emitted a range as soon as it knew that its chunks exist. At the end of a session, it also took a lower bound on a chunk's origin
time for an upper one (102000017).

**Fix.** Each missed range has an upper bound on its deadline: that of the next played chunk, or the time of its creation plus one deadline. An edge's
`expired_sequence` releases it sooner, and the player polls while it holds one. The first version exempted the ranges at a match's end, but a session
that inherits its position has not waited for those (100300002).

**Test.** `PlaybackLogTest.LogsNoChunkBetweenTwoSessionsBeforeItsDeadline`, `AccessTest.ChunksBetweenTwoAccountsMustNotBeSkippedEarly`.
