# With bursty input and a skew of 0.3 s, origins replaced each other twice per burst.

Status: fixed. Area: Origin.

**Found by** a model tester, who checked [failover-loses-input](failover-loses-input.md). Without any fault, 80 failovers in 40 s
lost a third of the frames. The same skew lost a smooth stream's first GOP, and a paused leader repeated a segment of 2 s.

**Cause.** That fix had cut `preemption_delay` from 500 to 200 ms. The origin with the earlier input then counts as the only
one with input at each end of a gap.

**Fix.** The delay is 500 ms again, unless the standby's input is [continuous](preemption-loses-input.md).

**Tests.** `InputHistoryTest.GapsInSkewedInputsCauseNoFailover` and `LeaderWithLaterInputPublishesTheFirstKeyframe`.
