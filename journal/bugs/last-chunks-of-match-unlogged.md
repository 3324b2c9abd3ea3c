# A player that returned soon after `end-match`, or to a restarted edge, omitted skips.

Status: fixed. Area: Delivery.

**Found by** a model tester, after [the first fix](skips-unlogged-at-match-end.md).

**Cause.** The status named only the chunks that were past their deadline, and the player ended its session at once. Up to 2 s of
the match then had no event. The player also accepted the end from an edge that had restarted since, and could name no chunk.

**Fix.** `EdgeStatus::last_match_sequence` names the match's last chunk. `MatchEnd` keeps the session, with its repairs, until each
chunk up to that one is played or skipped. A player in a gap first asks all its edges. Both waits end after the playout deadline.
If the origin applied the control first, the edge ends the match before the new key id, for which no player gets a key.

**What failed.** A draft skipped all remaining chunks at once if the player lagged, although edges still repair them.

**Cost.** A player that lacks one of the last chunks, or that is in a gap and has a dead edge, reports `ended` up to 2 s later.

**Test.** `MatchEndLogTest`: `OutageEndsBeforeTheDeadlineOfTheLastChunk`, `FirstEdgeRestartedAfterTheEnd`,
`LostStripesOfTheLastChunksAreRepaired` and `OriginAppliedTheEndBeforeTheEdges`.
