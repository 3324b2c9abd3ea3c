# After a change of account across the end of a match, one skip was logged twice.

Status: fixed. Area: Delivery.

**Found by** the simulator: 100125097.

**Cause.** `pass_range` opened a range of the new session without limiting the open range of the previous match, as a play or a skip does.

**Fix.** It limits that range too.

**Test.** `PlaybackLogTest.ChunkInTheRangesOfTwoSessionsIsLoggedOnce`.
