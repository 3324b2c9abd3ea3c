# With bursts far above the declared rate, pauses of the encoder expire stored chunks.

Status: fixed. Area: Origin.

**Found by** a model tester. With segments of 2 s at twice the declared rate and two pauses of 16 s, `fetch` copied 58 s of 68.
The chunks of the last 60 s by the clock are always kept.

**Cause.** The silence before a burst counts up to [that burst's duration](bursts-make-the-log-grow.md) at the declared rate.
A declaration that is too low overstates it, and the excess of successive bursts added up to 15 s.

**First fix, for the reported case.** Each silence now counts only against the burst that follows it. Such a pause adds 2.3 s instead
of 13 s, and the log keeps 15 s more than it must. Bursts at irregular intervals now keep a somewhat longer log.

Seven such pauses in a minute of video, or two at eight times the declared rate, still exceeded that margin. By size alone, 2 s at
twice the rate after a pause equal 4 s at the declared rate without one, and counting less let the log of a correct stream grow again.

**Fix.** [Media time](../origin-media-time.md) in each chunk header replaces the estimate from sizes.

**Tests.** `RetentionTest.CountsNoPauseBetweenBurstsAboveTheDeclaredRate` and `CountsNoPauseBetweenBurstsAtEightTimesTheDeclaredRate`.
