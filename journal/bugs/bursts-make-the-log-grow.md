# With a sender that works in bursts, the origin's log grew to many times its documented size.

Status: fixed. Area: Origin.

**Found by** a model tester. It was a lead from reading. In a unit test with bursts of 4 s, nothing expired in 400 s.

**Cause.** The silence between two bursts counted as 0.25 s of stream time, like a pause.

**Fix.** The silence before a burst counts up to the duration of that burst at the declared rate, and at most 15 s.

**Test.** `RetentionTest.CountsTheIntervalsBetweenBurstsButNoPause`.
