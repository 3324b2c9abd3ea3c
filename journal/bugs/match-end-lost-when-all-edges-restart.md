# A player that is offline from before `end-match` until all its edges have restarted logs only a `gap`.

Status: open. Area: Delivery.

**Found by** a code review, as the remainder of [the skips at the end of a match](last-chunks-of-match-unlogged.md).

**Cause.** Edges keep the last chunk of a match only in memory. The control has no stream position.

**Attempt.** The player now asks all its edges, so one that kept running suffices. The stream itself does not locate the end: the
key id advances by two there, but also at each restart of the origin, and the log keeps only 75 s. A fix needs the position and
the preceding epoch starts in the edge's state directory, which was not built.

**Test.** `MatchEndLogTest.OpenBugAllEdgesRestartedAfterTheEnd`, an expected failure.
