# A player that is offline from before `end-match` until all its edges have restarted logs only a `gap`.

Status: fixed. Area: Delivery.

**Found by** a code review, as the remainder of [the skips at the end of a match](last-chunks-of-match-unlogged.md).

**Cause.** Edges kept the last chunk of a match only in memory. The control has no stream position.

**Fix.** An edge writes its breaks to `match-breaks.json` in its state directory at `end-match` and `start-match`. The stream itself
cannot locate the end: the key id advances by two there, but also at each restart of the origin, and the log keeps only 75 s.

**Cost.** One file write for each of these controls. Epoch starts are not saved, so a player that has also missed a restart of the
origin gets a `gap` for the earlier epoch if no origin runs.

**Test.** `MatchEndLogTest`: `AllEdgesRestartedAfterTheEnd` and `AllEdgesRestartedAtTheStartOfTheNextMatch`. On real processes,
`test_restarted_edge_names_the_last_chunk_of_the_match`.
