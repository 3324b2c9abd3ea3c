# If neither an edge nor the leader observes where a match ends, an offline player logs only a `gap`.

Status: fixed. Area: Delivery.

**Found by** a code review, as the remainder of [end-match-during-warm-up-omits-skips](end-match-during-warm-up-omits-skips.md). All
edges are warming up or cut off at `end-match`. The leader also restarts at that time, or the operator cannot reach it.

**Cause.** The leader keeps the position only in memory, and only if it has sealed a chunk of the match and got the control in time.

**Attempt.** The key of the edge's latest chunk locates the end only while the stream is stopped, and after a restart of the only
origin it was one chunk short. Once chunks of the break follow,
the key id cannot, because a restart advances it by two as well. The replicated log would need the match of each chunk.

**Fix in 0.4.0.** Any leader records the end in the [stream index](../stream-index.md), whether or not it has sealed a chunk of the match.

**Test.** `MatchEndLogTest.AllServersRestartedJustBeforeTheEnd`.
