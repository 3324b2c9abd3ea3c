# An edge that was short of CPU time admitted viewers for seconds more

Status: fixed. Area: Delivery.

**Found by** the simulator: `admitted_during_overload` in 3 of 10,000 schedules.

**Cause.** `HostMeter` reported saturation only when it lowered the rate, once the queue had aged by 0.8 s. That takes 4 s
at a shortfall of 20%. Why throttled edges kept their full estimate in schedule 9605287 is not known; it no longer breaks
the rule.

**Fix.** The meter reports saturation after 0.35 s of recurring delays, and lowers the rate as late as before. Lowering it
earlier [turned short faults into skips](../delivered-capacity.md#measuring-the-host).

**Test.** `SlowHostTest.DetectsAShortfallOf20PercentWithinThreeSeconds`.
