# Players waited for an epoch's long-expired predecessor, and then skipped a delivered chunk.

Status: fixed. Area: Origin.

**Found by** the simulator, in one of the first 50 schedules with a slow election or a restart beside a stale edge (seed
1118, `delivered_chunk_skipped`). A player stalled for 2 s after the stream had resumed, and skipped the new epoch's
first chunk.

**Cause.** An edge dropped a chunk that was over 3 s old when it arrived, so its `expired_sequence` never covered that
chunk. An epoch's first chunk does not state its predecessor's age, so the player could only wait until that first
chunk's own deadline. [Inheriting old chunks](slow-failover-abandons-played-chunks.md) makes such predecessors common.

The test's scenario passes at 93ab6606, which abandoned those chunks and never logged them, so that fix exposed this bug.

**Fix.** The edge marks such a chunk as expired, and players skip it at the next status.

**Test.** `scenarios/random/severe-inherited-chunk-has-expired.toml`. Seed 1118 no longer breaks that rule.
