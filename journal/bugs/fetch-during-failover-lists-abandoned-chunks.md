# `fetch` can list the last chunks of a failed leader, although they were never published.

Status: fixed. Area: Origin.

**Found by** a model tester, in about one of 2,000 fetches under random faults. If the leader heard no other origin, 3 of 3
fetches from a standby had 2 to 4 chunks that no player and no later fetch had.

**Cause.** A standby without a leader ends the chain at its newest stored chunk, because a player
[may have it](fetch-includes-unpublished-chunks.md). The reader accepted that answer just before the leader's resignation
abandoned those chunks.

**Fix, for a failover with input.** The reader waits for up to 3 s until the end of the chain is published. That is also the cost.

**Fix, without input.** A second review found the earlier claim of impossibility too broad. An absent leader may be alive, and
may have abandoned those chunks. An origin now refuses a reader while the chain's end is unconfirmed, if another origin is absent or that
epoch is known to have ended. `fetch` then exits with 1, and needs `--allow-incomplete`. The cost is the same refusal if only two origins
return after all origins and edges have stopped, until the input or the third origin returns.

**What remains.** If the leader has crashed and restarted, and no input follows, no disk tells whether it sent its last second to an edge.
Omitting those chunks could lose played ones. A refusal was built too, and rejected: the log records a publication only with the next
write, so every restart of all servers without input then withheld the whole minute. `fetch` includes the chunks and prints their count.
The leader publishes them with its next input.

**Tests.** `PublishedChainTest.CopyDuringAFailoverOmitsTheChunksThatTheLeaderAbandons`,
`CopyWithoutInputNeverHasTheChunksThatAnIsolatedLeaderAbandons`, `CopySucceedsWithoutInputAfterAllServersRestart`.

**Fix in 0.4.0.** A term's first record of the [stream index](../stream-index.md) commits the inherited chunks without input, so the copy and the
published chunks agree. The count of unconfirmed chunks remains for an origin that cannot lead.

**Test.** `PublishedChainTest.CopyWithoutInputHasExactlyThePublishedChunksAfterALeadersCrash`.
