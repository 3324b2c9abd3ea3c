# A player that steps down at a fresh keyframe gets no secondary stripes for its first chunk.

Status: fixed. Area: Delivery.

**Found by** a trace of [the immediate step down](../substitute-stripes.md): 46 of 65 viewers that skipped lacked the lowest rendition's first chunk.

**Cause.** A node knows the position of a track that it does not hold only from statuses, which are up to 333 ms old. It ignored a backfill that started
after that position. The resumed feed brought the primary stripe, but no secondary ones.

**Fix.** The node requests such a backfill from its edge.

**Test.** `ForwarderTest.FetchesSecondaryStripesOfAChunkThatNoStatusHasNamed`.
