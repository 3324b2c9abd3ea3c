# One encoder above 200 Mbit/s made the origin discard other streams' input.

Status: fixed. Area: Origin.

**Found by** a tester, with FFmpeg without `-re`.

**Cause.** All tracks shared one token bucket.

**Fix.** `InputRateLimiter` first gives each track 1.25 times its mean rate, with a burst of 15 s. Only the excess competes for the rest.

**Tests.** `ManyTracksTest.EncoderAboveTheTotalLimitCostsNoOtherTrackItsInput`.
