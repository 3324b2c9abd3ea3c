# A change of account skipped a verified keyframe that the player held for a switch.

Status: fixed. Area: Delivery.

**Found by** the simulator: 100122415.

**Cause.** The end of a session released overdue chunks, but did not end the hold.

**Fix.** `release_overdue_chunks` ends it.

**Test.** `SessionEndTest.PlaysAHeldKeyframe`.
