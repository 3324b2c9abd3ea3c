# An edge that started over 75 s after an epoch began could not name the chunks before it.

Status: fixed. Area: Origin.

**Found by** a code review: K9. Players that had missed the end of the previous epoch logged a gap, but no skips.

**Cause.** Only an epoch's first chunk names the end of the previous epoch, and it expires like any other.

**Fix.** Origins keep the starts of the newest 8 published epochs, store them in the publication records, and exchange
them. An edge's status lists those whose first chunk is gone. Keeping the first chunks instead would need no new field,
but each would pin a segment of 4 MiB.

**Cost.** Up to 150 bytes in each status to an edge.

**Test.** `LoneOriginChainTest.NewEdgeLearnsTheStartOfAnEpochWhoseFirstChunkHasExpired`.
