# Input in bursts that are 1 s apart and exceed the declared buffer can be discarded as a stall.

Status: fixed. Area: Origin.

**Found by** a model tester, whose sender wrote 25 frames at once. Some bursts were discarded. In the test, intervals that alternate
between 999 and 1,001 ms lose nearly all of 10 bursts. Intervals of exactly 1 s lose nothing.

**Cause.** `InputShaper::detect_stall` recognizes a sender of bursts only if consecutive silences exceed the backlog budget of 1 s.
Two bursts 999 ms apart count as continuous input, so a following silence of 1,001 ms starts a recovery. That discards the next
burst if it exceeds 1 s at the planning rate.

**Fix.** [Media time](../origin-media-time.md) shows that such a sender is not late. Measuring continuous input from the last short silence was
rejected: a long stall that follows a short one within 0.5 s would be released at once.

**Tests.** `InputShaperTest.SenderOfOneSecondSegmentsWithJitterIsNotDiscarded` and `LongStallJustAfterAShortOneIsDiscarded`.
