# One retried HTTP 503 of a source was a critical problem.

Status: fixed. Area: Operation.

**Found by** a tester. `status --fail-on-critical` exited with 1 for about 5 s, although nobody skipped.

**Cause.** Every `input_error` was critical, and a source reports each error for 5 s.

**Fix.** Only a stall, or errors for 15 s, are critical. A first attempt without the second condition missed a source whose
segments are all skipped, because those count as progress. An error no longer hides a stall: `describe_problem` reports both. `status` recognizes the words "has stalled", which leaves `/status` unchanged.

**Cost.** A source that fails from the start is a warning for its first 15 s.

**Test.** `SourceErrorWithoutAStallIsAWarning` and `SourceWithOnlyMediaOnAnotherHostIsReported`.
