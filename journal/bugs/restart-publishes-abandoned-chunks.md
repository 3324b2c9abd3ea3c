# After a restart of all servers, chunks that were never published joined the stream as skips.

Status: fixed. Area: Origin.

**Found by** a model tester: `power_cut_publishes_abandoned_chunks.py`. The leader lost both standbys, resigned, and
lost power 1 s later.

**Cause.** Only the leader's memory knew that its epoch had ended with a second of unpublished chunks.

**Fix.** An origin that holds such chunks writes a publication record with the ended epoch at once.

**Limit.** A leader that dies before it resigns leaves no record. Its stored chunks of up to a second may have been
played, so they stay in the stream, and players log skips for them.

**Test.** `PublishedChainTest.RestartsOfAllServersPublishNoChunkOfAnEndedEpoch`. The script passes.
