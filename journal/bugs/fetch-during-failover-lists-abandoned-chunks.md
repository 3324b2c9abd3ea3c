# `fetch` can list the last chunks of a failed leader, although they were never published.

Status: open. Area: Origin.

**Found by** a model tester, in about one of 2,000 fetches under random faults. If the leader heard no other origin, 3 of 3
fetches from a standby had 2 to 4 chunks that no player and no later fetch had.

**Cause.** A standby without a leader ends the chain at its newest stored chunk, because a player
[may have it](fetch-includes-unpublished-chunks.md). The reader accepted that answer just before the leader's resignation
abandoned those chunks.

**Fix, for a failover with input.** The reader waits for up to 3 s until the end of the chain is published. That is also the cost.

**No fix is possible otherwise.** If the leader has crashed and nothing is published afterwards, the survivors cannot tell
whether it sent its last second to an edge. Omitting those chunks could lose played ones, and a refusal would withhold the whole
minute. `fetch` includes them, and prints their count.

**Tests.** `PublishedChainTest.CopyDuringAFailoverOmitsTheChunksThatTheLeaderAbandons`, and
`OpenBugCopyWithoutInputOmitsTheUnpublishedChunksOfACrashedLeader`, which is expected to fail.
