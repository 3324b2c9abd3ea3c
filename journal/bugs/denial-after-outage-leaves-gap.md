# A denial after an outage left the `gap` without its skips.

Status: fixed. Area: Delivery.

**Found by** a tester, on real processes, in 3 of 3 runs: 19 chunks.

**Cause.** The denial cleared the log's position, and a denied player could learn of no chunk.

**Fix.** It asks the edges which chunk had expired at the denial ([the log of a suspended
player](../match-authority.md#the-log-outside-a-match-boundary)). A player that is denied while it rejoins starts a new session, so the time of the
denial is no skip either.

**Test.** `SuspendedLogTest`.
