# The Node.js service output corrupt frames at each match boundary.

Status: fixed. Area: Ingest and players.

**Found by** a tester, on 0.4.0. Four boundaries gave 8 to 54 corrupt frames.

**Cause.** `PageOutput` had its own copy of the cursor's logic, without the [fix for `/stream.ts`](match-boundary-has-broken-frames.md).

**Fix.** It uses `WholeFrameCursor`, and restarts it at `ended`.

**Cost.** The service's output lags by one frame.

**Test.** `PageOutputTest.MpegTsOfAMatchEndsOnAWholeFrameAndTheNextStartsAtItsKeyframe`.
