# After a pause, an edge with a CPU quota withdraws stripes that it could carry

Status: fixed. Area: Delivery.

**Found by** the schedule 12001338 (K71). An edge with 65% of its CPU time pauses for 2 s, and then withdraws whole streams at a load of 61
to 74%.

**Cause.** `HostMeter` lowers the capacity only for recurring delays, which the quota provided. It then averaged the rate over its newest
intervals, one of which was the pause. The edge reported a queue of 13 to 26 s.

**Fix.** A gap of over 1 s, the longest period of a quota, is a pause and no measurement.

**Test.** `HostMeterTest.OneLongPauseDoesNotLowerTheRateOfASenderWithACpuQuota`.
