# With bursts far above the declared rate, pauses of the encoder expire stored chunks.

Status: open. Area: Origin.

**Found by** a model tester. With segments of 2 s at twice the declared rate and two pauses of 16 s, `fetch` copied 58 s of 68.
The chunks of the last 60 s by the clock are always kept.

**Cause.** The silence before a burst counts up to [that burst's duration](bursts-make-the-log-grow.md) at the declared rate.
A declaration that is too low overstates it.

**No fix was tried.** Chunks carry no media time, and input within its declaration is not affected.

**Test.** `RetentionTest.OpenBugCountsNoPauseBetweenBurstsAboveTheDeclaredRate`, which is expected to fail.
