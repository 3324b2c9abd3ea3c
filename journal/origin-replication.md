# Replicating the origin's log as a set

## Problem

A chunk must be durable on two of three origins before it is published, an origin can return with a
stale or empty disk, and we write no consensus protocol. Players also need an exact predecessor
chain: a published chunk off the chain is missed without a logged skip, and an unpublished chunk on
it is a false skip.

## Options

| Option | Why not, or why |
|---|---|
| An ordered log with prefix acknowledgements and truncation, as in Raft | An empty replica must copy 38 MB before it can acknowledge a live chunk, and truncation is a way to lose data. Not built. |
| Take the predecessor from the edges' reports alone | Simple, but reports lag by a poll, and edges can be cut off. Kept only as the fallback for old chunks. |
| A set of immutable chunks | Chosen. (epoch, index) names one chunk for ever, so replicas only ever add. |

Each status lists the sender's durable chunks as ranges. That one message is the acknowledgement, the
vote and the input to catch-up. Replicas download with the same client as edges. Any two disks
commit, so a slow or full disk on the leader costs nothing. An empty origin caught up with 75 s of
stream in 0.68 and 0.74 s on separate machines at MTU 1,500.

Only the end of an epoch needs agreement. The new leader inherits the chunks that its predecessor
may have published, and releases them after its own first chunk is on two origins. Without that wait,
a later leader could follow the unpublished chunks of an epoch in between, which omit them.

## What the seeded schedules found

`tests/unit/origin/failover_test.cpp` runs rounds of up to three overlapping faults. The first 500
seeds had 5 failures, and the next run of 1,000 had 1.

1. **Inheriting too much.** A leader that can send but not receive replicates a second of chunks,
   publishes none, and resigns. Its successor inherited them all, and pacing then kept every later
   chunk most of a second late. In a second failover those chunks were too old to inherit (seeds 9
   and 141). A leader that steps down now says that its published mark is final.
2. **Trusting the log's clock.** After a restart with the clock set back, logged times lay in the
   future and were clamped to the present, so a chunk 2.8 s old looked fresh and was published (seed
   175). Such times now count as unknown.
3. **Learning late.** A partition healed between a leader's activation and its first chunk, and
   brought news of one more published chunk (seed 94). The predecessor now stays open until the seal.
4. **A wrong check.** An isolated leader sends its last committed chunks to nobody, and by the time of
   a slow election they are too old to play (seed 135). The test demanded that they be on the chain.
   It now demands that of every chunk that any edge received, and of all chunks before one.

## What separate machines found

The first run had 278 durability violations, the first of them on the origin whose disk was full. No
chunk was lost: that origin listed only its durable chunks to `fogrelay fetch`, and so returned a
minute with a hole, without saying so. It now also lists published chunks that it holds in memory,
and an origin that cannot confirm that it is current refuses the fetch. The same run showed a fetch
failing, which I traced to the oldest chunks expiring during it. The second run had neither.

The independent check then found that `fetch` returned the 19 chunks that an isolated leader had
stored but never published, which repeated half a second of video. I had thought such chunks
harmless, because edges never ask for them. `fetch` now follows the predecessor chain.
