# Edges that were upgraded from bb1ba53 ended the running match

Status: fixed. Area: Operation.

**Found by** a model tester, as a regression of [sending `end-match` to the origins](isolated-edges-let-players-see-the-break.md). The origin was
upgraded before a break, and the sites during the next match. None of 4 viewers played afterwards.

**Cause.** Origins get `start-match` only by replication, which edges of bb1ba53 lack. The origin kept the stream ended, and passed that
on to each upgraded edge.

**Fix.** `fogrelay control` sends `end-match` to the origins only if an edge of this release answers.

**Cost.** Until the first edge is upgraded, an origin that is cut off from all edges changes the content key late.

**Test.** `MatchControlsTest.OriginsGetEndMatchOnlyIfAnEdgeWillReplicateStartMatch`.
