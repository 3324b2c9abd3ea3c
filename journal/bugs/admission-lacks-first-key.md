# A player that was admitted just after `start-match` lacked the first key, and skipped delivered chunks.

Status: fixed. Area: Delivery.

**Found by** the simulator: 100110606, 100121111 and 100124005.

**Cause.** Edges admitted on the control, before the origin had changed the key.

**Fix.** An edge admits once each live rendition has a chunk in the match. The test is in `JoinQueue`, because the earlier one stopped at the head of
the queue, and so would have let a pending request block the joins of every other stream.

**Test.** `NextMatchTest.AdmissionWaitsForTheFirstChunkAndHasItsKey`, `WaitingPlayerTest.PendingEndStopsOnlyTheJoinsOfItsStream`.
