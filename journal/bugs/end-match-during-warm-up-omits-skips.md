# If a match ends while all edges are warming up, a player logs only a `gap` for its missed chunks.

Status: fixed. Area: Delivery.

**Found by** a model tester, with a restart of both edges 0.7 s before `end-match`, while the players were offline.

**Cause.** `PlayerService::set_ended_streams` records no position during the warm-up, because the control may be older than the process.

**Fix.** During a break, the leader's status names the last chunk that it sealed for the match. An edge without an exact position
takes it, unless it was sealed over 1 s after the edge applied `end-match`. If no leader names one and the stream has stopped, the
edge names its latest chunk to the players that have that chunk's key. [One case](match-end-lost-with-leader-and-all-edges.md) remains.

**Cost.** About 25 bytes in each status of the leader to an edge during a break.

**Test.** `MatchEndLogTest`: `AllEdgesRestartedJustBeforeTheEnd`, `AllEdgesLostTheirDisksAfterTheEnd` and
`RestartedEdgesLocateTheEndOfAStoppedStream`.
