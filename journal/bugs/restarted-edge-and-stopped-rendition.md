# At a restarted edge, viewers of a stopped rendition waited for seconds, and never logged its last chunks.

Status: fixed. Area: Delivery.

**Found by** the simulator: cause 7, seeds 9602343, 9605873, 9606503 and 9607782.

**Causes.** The edge answered "not admitted" for a track that it did not know; the catalog's list of stopped renditions
has ended that. It offered a live track only in answer to a poll within 600 ms of a keyframe. The player took the offer
for a confirmation of its lease, and omitted the lease from its next update. And the edge did not follow stopped tracks,
so its offer ended the old track at the player's position, before the chunks that were published while the edge was
down.

**Fix.** The edge remembers the request for 3 s, and sends the offer at the next keyframe. An offer confirms no lease.
The edge polls the origins for stopped renditions too, and so learns their last chunk. I had expected the first two
changes to cover all four seeds; 9607782 showed the third.

**Limit.** A rendition that is removed from the origin's file is in no catalog. If all edges restart as well, its
viewers log a `gap` for its last chunks, and no `skip`.

**Tests.** `StrandedViewerTest.RestartedEdgeOffersTheNextKeyframeWithoutAnotherPoll` and
`LogsTheLastChunksOfARenditionThatStoppedWhileItsEdgeWasDown`. The lease has no test of its own. None of the four seeds
breaks `wait_not_reported` or `skip_not_logged` any more.
