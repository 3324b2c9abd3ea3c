# A rendition returned to an encoder with repeated short outages.

Status: fixed. Area: Ingest and players.

**Found by** a tester. With an outage of 0.6 s every 6 s, the video had 5 steps in 45 s instead of 1. No release has this bug; it came with
[the return after a stable period](ladder-stays-split-after-input-loss.md).

**Cause.** Only a gap of over 1 s restarted the recovery period, but a takeover needs 300 ms.

**Fix.** For an encoder that has failed, each gap that would have caused a takeover restarts it: 300 ms in which the active sender starts three frames. A limit of 300 ms alone would exclude encoders with a low frame rate forever.

**Test.** `SenderSelectionTest.ARenditionDoesNotReturnToADefaultEncoderWithShortOutages`.
