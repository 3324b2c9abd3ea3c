# If only the active origin loses a track's input, the failover loses that input up to a keyframe.

Status: fixed. Area: Origin.

**Found by** a code review (K12).

**Cause.** The input's timeout and `preemption_delay` add up to over 1 s, beyond which a new leader replays nothing.

**First attempt.** A delay of 200 ms passed the test, and caused [repeated failovers](input-skew-causes-repeated-failovers.md).

**Fix.** A skew separates the origins only at the ends of a gap that all of them have. The delay is therefore 200 ms only while the standby
has had input for 2 s, and video in the last 200 ms. Otherwise it stays 500 ms.

**Limit.** Within 2 s of a gap, the loss of an input looks like a skew, so that failover still takes over 1 s.

**Tests.** `InputHistoryTest.LeaderWithoutOneInputLosesNoInput` and `GapsInSkewedInputsCauseNoFailover`.
