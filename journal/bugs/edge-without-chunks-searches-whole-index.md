# An edge without chunks spent all its CPU time on searches of the index.

Status: fixed. Area: Edges.

**Found by** the first attempt to fill an index of 160 tracks with `end-match`: a command took 0.3 s at first, and 1.8 s after 700 spans. `RecordChain::find_entry` had 98% of the edge's profile.

**Cause.** It walked back from the newest record, and so through the whole chain for a track without a chunk, as after a restart between matches. `may_admit` did that in every tick, for each pair of renditions.

**Fix.** A bisection, and one decision for each stream. The commands take 0.3 s with any index.

**Tests.** `RecordChainTest.FindsTheLastRecordThatStartsAtOrBeforeEachChunk` checks the result. No test bounds the time.
