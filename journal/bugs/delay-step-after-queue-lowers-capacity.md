# A delay step of 50 ms soon after a queue lowered an edge's capacity to 1%

Status: fixed. Area: Delivery.

**Found by** the simulator, in schedule 9602870.

**Cause.** For 3 s after a confirmed queue, only a step of over 50 ms needed a new test. A smaller one counted as that
queue, and the rate of a nearly idle edge as its link's rate, for as long as the step lasted.

**Fix.** On an edge's link, the confirmation ends once the queue has been empty for 0.6 s. The estimate in that schedule
stays at 95% or more. [Other false estimates](false-capacity-estimates-remain.md) remain.

**Test.** `DedicatedLinkTest.ASmallDelayStepAfterADrainedQueueKeepsTheCapacity`.
