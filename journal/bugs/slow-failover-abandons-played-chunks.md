# A failover that waited for etcd left played chunks out of the stream.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 8, `slow_failover_abandons_played_chunks.py`. The leader published its last chunk to
one edge and was cut off together with etcd's leader. `fetch` then lacked that chunk in 5 of 6 rounds, and another
edge's player logged no skip.

**Cause.** A new leader inherited a possibly published chunk only if it was under 1.25 s old. That mixed two questions:
whether a chunk belongs to the stream, and whether it is still worth sending.

**Fix.** `TrackLog::find_chain_end` decides the first from the log alone. Let c be the newest committed chunk. It is on
two origins, so the candidate has it after copying from its voter, and every chunk with a higher number descends from
it. Any chunk from c on is therefore a safe predecessor. The search starts at the highest, and steps back only over
chunks that cannot have been published: those of an epoch whose leader has stepped down and reported its last
publication, and those behind a lost write. The age now only decides whether the leader pushes the chunk. Otherwise
players learn of it from its successor, and log a skip.

Reading the code showed two more cases. Inherited chunks expired if the track had no input, and now wait for it. They
were also published one by one, so a later leader could find the epoch's first chunk with an incomplete chain, and
follow an epoch in between. They are now committed together with that first chunk.

**Other options.** Inheriting everything that is stored is simpler, but each epoch that commits nothing would add a
second of skips, and finally expire the played minute (origin 6). Asking the edges fails when the only edge that knows
is cut off.

**Cost.** A chunk that a dead leader had stored but not sent is now a logged skip if the failover is slow. Nobody can
tell it from one that was sent.

The failover itself takes no longer. In 10 kills of the leader, with three origins and etcd on one machine at 4 Mbit/s, a
player's longest interval between two chunks was 0.56 to 0.64 s at 93ab6606 and 0.52 to 0.60 s with the fix. The median was
0.60 s in both runs, and neither had a skip.

**Tests.** `PublishedChainTest.SlowElectionKeepsAChunkThatOneEdgeReceived`,
`FailoverWithoutInputKeepsAChunkThatOneEdgeReceived` and `InheritanceTest`. The test cluster used to fail any
publication after the deadline, and allowed published chunks outside the chain if no edge had received them. It now
allows a late publication of inherited chunks only, and no published chunk outside the chain. The script passes.

**Why the simulator missed it.** Its audit looked up each sequence number in the store, where abandoned chunks remain.
It now follows the chain, as `fetch` does. Severe schedules also draw a slow election and a restart beside a stale edge.
