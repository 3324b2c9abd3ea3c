# A late `start-match` undid the first break of a cluster.

Status: fixed. Area: Delivery.

**Found by** a code review.

**Cause.** The serials 0 and 1 were ordered by version, for the controls of old releases, unless the break had a start time. A repeated request had
none.

**Fix.** A serial is marked if it comes from the list `ended_streams` of such a release, and only those are ordered by version. A committed break
cannot be undone in any case.

**Test.** `MatchSerialTest.LateStartDoesNotUndoAFirstBreakOfWhichOnlyARepetitionIsKnown`.
