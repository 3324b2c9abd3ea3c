# One origin that could not send chunks kept the two healthy ones from publishing, and from answering `fetch`.

Status: fixed. Area: Origin.

**Found by** a model tester: `one_impaired_origin_blocks_two_healthy_ones.py` and
`fetch_refused_after_leader_uplink_fault.py`. An origin whose uplink dropped large packets was elected, and sealed
chunks that nobody could copy. A restarted origin never left its recovery, so nothing was published for 30 s. After a
failover from such an origin, both others refused `fetch`.

**Cause.** To catch up or to start an epoch, an origin needed every chunk that a peer listed, including those never
published.

**Fix.** An origin neither copies nor waits for a chunk that is known to be abandoned: one that the published chain
passes over, or one of an ended epoch that no later epoch names. A status marks the ranges of ended epochs, so a
restarted origin learns of all of them. It also does not wait for the chunks that a leader reports as not yet published.

**Other options.** A timeout on the catch-up would let an origin vote without a published chunk. Letting the peer name
the end of its own chain fails too: a committed chunk can follow a hole in that peer's log that only the voter fills.

**Cost.** `fetch --include-abandoned` usually finds abandoned chunks only on the origins that stored them while their
epoch ran.

**Tests.** `PublishedChainTest.OriginThatCannotSendChunksDoesNotBlockTheOthers` and
`CopyNeedsNoChunkThatAnImpairedLeaderAbandoned`. Both scripts pass.
