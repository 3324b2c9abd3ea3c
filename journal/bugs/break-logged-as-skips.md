# A player that missed `end-match` logged the chunks of the break as skips.

Status: fixed. Area: Delivery.

**Found by** a model tester (the first cause), and by a code review (the others).

| Cause | Fix |
|---|---|
| Fog nodes sent stripes of the break to a player that reached no edge, and it skipped those chunks | `Timeline` holds the skip of a chunk that no edge has named, and reports a `gap`. An edge's packet, a played chunk, a switch or a stop releases it. The end of the match discards those of the break |
| Edges pushed, repaired and named chunks of the break | They do none of these after the match's last chunk |
| An edge that applied the control late named a chunk of the break | The player takes the lowest exact position of its edges, except one from before its admission |
| A player with a valid token was offline for a whole break, and its session continued in the next match | Each edge keeps its last 64 breaks. It answers `ended` if the player's newest key is older than a break's last chunk, and a chunk of that break has expired |

The key id dates the player's last status, so the third fix needs no new field and also serves released players. The lease's match
would not do: an edge moves a valid token to the next match without hearing from the player.

**What failed.** Holding every unnamed skip broke `MissingKeyTest` and `LogsCorruptChunksWhileNoEdgeIsReachable`. A verified chunk
whose key id has not advanced by two now counts as part of the match, and a corrupt chunk is logged at once. Waiting for a status
broke `skip_not_logged` in several saved schedules, so an edge's stripe or refusal releases a skip too. It may be of the next
match, so the release waits 0.5 to 1 s for a status that reports the end.

**Cost.** While no edge answers, `skip` events come later, after a `gap`. A player that misses a whole break joins again, as all
others did. One that is stopped before any edge answers still reports its held skips.

**Test.** `MatchEndLogTest`: `PlayerWithoutEdgesSkipsNoChunkOfTheBreak`, `FirstEdgeAppliedTheEndLate`, `OutageSpansABreak` and
`OutageSpansTwoBreaksAndTheGracePeriod`.
