# A failover loses input if the standby receives it over 1 s before the leader.

Status: open. Area: Origin.

**Found by** a model tester. With a skew of 1.3 s, each SIGTERM of the late leader lost 34 to 38 frames. No published chunk is lost.

**Cause.** The new leader's unpublished input is older than the backlog budget, so `InputHistory::continue_chain` treats it as
a stall, and continues at a keyframe.

**No fix was tried.** A replay would give the whole cluster a backlog above the 1 s that it can absorb without skips. Keeping
the leader's delay instead would make it permanent.

**Test.** `InputHistoryTest.OpenBugStandbyWithMuchEarlierInputOmitsNothing`, which is expected to fail.
