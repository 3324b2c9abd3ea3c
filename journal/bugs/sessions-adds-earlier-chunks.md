# `sessions` added a player's earlier chunks to the first record of its range.

Status: fixed. Area: Operations.

**Found by** a tester of the fix for [a lost first minute](sessions-lose-first-minute.md). One minute had 302 plays in a narrow range, and 89 in a wide one.

**Cause.** A session that began in the range counts from zero, and two ages dated its start too late. That of a 0.4.0 player restarts with each lease, and that of an update which has waited for a paused edge is outdated.

**Fix.** Neither dates the start any more. A crash of the edge can thus lose the first seconds of a 0.4.0 player's records.

**Test.** `SessionStoreTest.ANewLeaseOrAStaleUpdateAddsNoCountsFromBeforeTheRange`. The test of the lost first record now sends the age in a report, with the same assertions.
