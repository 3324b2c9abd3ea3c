# A player reported `ended` without the record, left chunks in a `gap`, and logged others before their deadline.

Status: fixed. Area: Delivery.

**Found by** the simulator: 100110103 and 100125897, and 77 sessions in 305 schedules once the checker demanded the record.

**Cause.** Two edges' reports and a timeout of 7 s ended a match. The player then stopped repairing, and logged at once what a late record named.

**Fix.** An admitted player needs a signed record with a later serial ([one authority](../match-authority.md)).

**Test.** `IsolatedMatchBoundaryTest.EndedWaitsForTheRecord`, `AccessTest.EndNeedsTheRecordAtThePlayer`.
