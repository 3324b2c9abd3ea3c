# If only the active origin loses a track's input, the failover loses that input up to a keyframe.

Status: open. Area: Origin.

**Found by** a code review (K12).

**Cause.** The input's timeout and `preemption_delay` add up to over 1 s, beyond which a new leader replays nothing.

**Attempt.** A delay of 200 ms passed the test, and caused [repeated failovers](input-skew-causes-repeated-failovers.md).

**Test.** `InputHistoryTest.OpenBugLeaderWithoutOneInputLosesNoInput` is expected to fail.
