# A player discarded the stripes of a fog node that led the others by more than 12 chunks.

Status: fixed. Area: Delivery.

**Found by** the simulator, as `decodable_chunk_skipped` in `random-8000487`.

**Cause.** A node may open only a limited number of chunks that nobody else has confirmed, and 12 are 0.65 s at 4 Mbps. After a crash of
most edges, one node kept its feed, and the other caught up a second later. The player then lacked the first node's stripes.

**Fix.** The limit is 48, which exceeds the default playout deadline at that rate.

**Cost.** If all of a player's 48 sources forge chunks, they can take 2,304 of its 4,096 pending chunks instead of 576.

**Test.** `DeliveredStripesTest.KeepsTheStripesOfANodeThatLeadsTheOthersByThirtyChunks`.
