# A rendition returned to a failing encoder after every takeover.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. With an outage of 0.5 s every 6 s in one rendition of the primary, 269 frames were lost instead of 43.

**Cause.** Lower renditions had been made to follow the highest one's encoder, whatever their own history.

**Fix.** Only `switch-encoder` returns to a sender from which another has taken over. A ladder can then stay on two encoders.

**Test.** `SenderSelectionTest.ARenditionReturnsToItsDefaultEncoderLaterAfterEachFailure`.

The rendition now [returns after a stable period](ladder-stays-split-after-input-loss.md).
