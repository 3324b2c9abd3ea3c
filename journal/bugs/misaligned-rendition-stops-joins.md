# After the highest rendition returns with other keyframes, no new viewer is admitted.

Status: fixed. Area: Delivery.

**Found by** a model tester: four joins waited for 95 s with 15 of 16 Mbps spare. It was a regression from the [fast restoration](../fast-restoration.md).

**Cause.** A lowered viewer that cannot switch counted as returning, and an overdue return claims a whole stream. Two tracks also counted as aligned for as long as any of their last 32 switch points was common.

**Fix.** Only a viewer with a pending switch is returning. Tracks are unaligned once both have run for three keyframe intervals without a common switch point.

**Test.** `SwitchPointsTest.TrackThatReturnsWithOtherKeyframesIsUnalignedAfterThreeIntervals`. The count of returning viewers has no test of its own; the tester's script passes.
