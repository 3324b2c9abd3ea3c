# `sessions` and `status` lacked the chunks at the end of each session

Status: fixed. Area: Accounting.

**Found by** a model tester. A viewer who was offline until 2 s after `end-match` logged 37 skips, and `sessions` showed 0. So it
did for a viewer who quit at the first skips.

**Cause.** The leaving update had no counts. An edge also discards the counts of an update that it answers with `ended`, and the
player took that answer as their acknowledgement.

**Fix.** The leaving update has the new and the unanswered counts, and the edge records them. When a reset makes the player repeat
counts at its home edge, it drops the unanswered ones of other edges, so that none counts twice. The leaving update is sent only
once, and earlier edges ignore its counts. A player that exits while it has no working path to an edge
[still loses them](counts-lost-with-home-edge.md).

**Test.** `FinalCountTest.EdgesCountTheLastChunksOfAMatch` and `LeavingUpdateAddsItsCountsAndKeepsTheStripes`.
