# `fetch` included chunks that were never published.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 7, `fetch_includes_unpublished_chunks.py`.

**Cause.** The reader recognized an abandoned chunk only by the predecessor of a later epoch, which does not exist until
input arrives.

**Fix.** The copy ends at [the end of the chain](fetch-succeeds-with-missing-chunks.md). Ending it at the published
sequence would be wrong: after a leader's crash, a played chunk can lie beyond the sequence that the survivors know. The
end therefore includes the chunks that a new leader inherits. They become part of the stream with its first chunk.

**Test.** `PublishedChainTest.CopyOmitsChunksThatTheSurvivorNeverPublished`. The script passes.
