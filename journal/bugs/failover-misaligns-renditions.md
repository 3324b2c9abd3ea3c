# After a failover, renditions whose input was aligned could be published seconds apart.

Status: fixed. Area: Origin.

**Found by** a model tester. One rendition reached the leader 3.5 s late, and its successor received both at once. A viewer who had left that
rendition could not return to it. In HLS, the renditions had different segment and discontinuity numbers. No alarm was raised.

**Cause.** A regression of [input-skew-over-one-second](input-skew-over-one-second.md). Each track chose its own delay, and `LadderMonitor` compares
the input before it. A rendition that was stopped during the failover, or whose bytes differed, had no delay either.

**Fix.** A stopped rendition gets the longest delay of its stream. If the others' delays differ by more than the alignment's tolerance of 1 s, none is delayed.

**Cost.** In that case, the late rendition loses its skew and continues at a keyframe, which is marked as a discontinuity. Delaying all would stall the viewers of the others.

**Tests.** `InputHistoryTest.LeaderWithOneLateRenditionDoesNotMisalignItsSuccessor` and `RenditionThatResumesAfterAFailoverHasTheDelayOfTheOthers`.
