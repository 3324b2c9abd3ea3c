# The burst after an encoder stall counted as 70 times the stream's rate

Status: fixed. Area: Delivery.

**Found by** the simulator, in schedule 9607677: after a stall of 8 s, intact edges revoked stripes.

**Cause.** `StreamMeter` measured the peak from the first chunk in its window, which was the burst's first.

**Fix.** For 1 s after a stall of over 1 s, chunks count as paced at the declared rate, up to the stall's duration. The
schedule has no revocation, and 1,538 skips instead of 3,098.

**Test.** `StreamMeterTest.TheBurstAfterAnInputStallIsNoHigherRate`.
