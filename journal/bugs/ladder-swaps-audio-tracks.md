# In a ladder, two audio streams of one language were exchanged at the first switch.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. The PMT listed them with descending PIDs.

**Cause.** `ProgramRemapper` took the inputs in PMT order, but the outputs in PID order.

**Fix.** It takes both in PMT order.

**Test.** `DecoderFeedTest.SimilarStreamsWithDescendingPidsKeepTheirPidsAtASwitch`.
