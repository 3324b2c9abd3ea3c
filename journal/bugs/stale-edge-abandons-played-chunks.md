# After the origins restarted, a stale edge made them abandon 20 s of played chunks.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 2, `fetch_omits_published_chunks_after_origins_restart.py`. `fetch` exited with 0
and lacked 72 played chunks, and the stale edge's player never logged them.

**Cause.** The published sequence was not stored. After a restart it came from the edges' polls, and the new epoch named
it as its predecessor because all later chunks were too old to inherit.

**Fix.** The age limit is gone ([slow-failover-abandons-played-chunks.md](slow-failover-abandons-played-chunks.md)), so
an edge's report can only raise the predecessor. That leaves holes: chunks behind a lost write were never published, but
chunks behind a damaged sector were. Each write now carries a publication record with the published sequence, so only a
hole after that sequence ends the chain. For logs of earlier releases, which have no such records, a hole counts as
damage once a playout deadline of stream follows it, because a leader resigns before it seals that much.

**Other options.** A write of its own after each publication would make the record exact, but doubles the syncs and
delays the next chunk on a slow disk. A new record version would make earlier releases refuse the log after a rollback,
so the record has another magic, which they skip.

**Cost.** 54 bytes for each track and write. After a rollback, the earlier release logs these bytes as damaged, and
recovers all chunks. If damage hits the last two writes before a crash and no edge remembers them, they still count as
unpublished.

With real processes, `fetch` of either release had every played chunk from each of three origins after a restart from
93ab6606 to this release, after a rollback, and after each step of a rolling upgrade.

**Tests.** `PublishedChainTest.RestartBesideAStaleEdgeAbandonsNothing`,
`LoneOriginChainTest.RestartBesideAnEdgeThatLacksOneChunkAbandonsNothing` and
`InheritanceTest.ADeepHoleIsALossAndEndsNoChain`. The script passes.
