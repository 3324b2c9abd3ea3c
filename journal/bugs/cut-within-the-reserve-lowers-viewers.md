# A power cut of 5% lowered up to 86% of the viewers, although the edges could carry them.

Status: fixed. Area: Players.

**Found by** a model tester on a small cluster, and by the measurements of match day on the servers' CPU time.

**Cause.** In a request surge, one lost stripe sufficed. The player took the delay of its own keyframe hold as evidence of a shortage.

**Fix.** The edge refuses only a loss beyond its capacity, and a player steps down only if it is refused and lacks stripes. See [the design](../step-down-on-refusal.md).

**Tests.** `test_hold_causes_few_further_switches_if_it_saves_no_skip`, `SurgeDetectorTest.CutWithinTheReserveIsNoShortageEvenWithBacklog` and `StepDownPolicyTest`.
