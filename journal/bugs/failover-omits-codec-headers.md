# After a failover to another encoder, playing viewers never got its codec headers.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. Both encoders sent them once, and 0 of 398 later pictures were correct.

**Cause.** The headers were only in the preamble, which a player repeated only after a skip.

**Fix.** It also repeats a preamble with parameter sets after a discontinuity. The output of other streams is unchanged.
Players of earlier releases keep the fault.

**Test.** `DecoderFeedTest.RepeatsTheCodecHeadersOfThePreambleOnlyAfterADiscontinuity`.
