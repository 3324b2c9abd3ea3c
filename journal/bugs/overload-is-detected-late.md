# An edge can admit viewers for seconds after it has become overloaded

Status: open. Area: Delivery.

**Found by** the simulator: `admitted_during_overload` in 3 of 10,000 schedules. Those three no longer break the rule,
but nothing was changed to fix it.

**Cause.** `HostMeter` reports saturation once the queue has aged by 0.8 s, which takes 4 s at a shortfall of 20%. Why
throttled edges kept their full estimate in schedule 9605287 is not known.

**Fix.** None. A shorter wait [turned short faults into skips](../delivered-capacity.md#measuring-the-host). Stopping joins
before the capacity is lowered was not tried.

**Test.** `OpenSlowHostBugTest.DetectsAShortfallOf20PercentWithinThreeSeconds`, expected to fail.
