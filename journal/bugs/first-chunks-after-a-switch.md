# The first chunks after a switch were requested at the lowest priority, and sometimes too late.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: skips directly after switches at a busy edge, and `no_second_edge_asked` after an encoder's stall.

**Cause.** `StartSelector` started playback before it added the deadline's bound, so the assembler assumed an outage and
marked the chunks as a backlog. The bound itself was the number of chunks since the keyframe times the mean chunk
interval. After a burst of the encoder, that interval was 27 ms, far below the actual one.

**Fix.** After a switch, the bound comes first. A join's backlog keeps its low priority. Edges state the keyframe's age in
`EdgeStatus::start_age`, which older players ignore.

The earlier requests cost something on a line without headroom. Behind a policer of 3 Mbps, the raise to 2.4 Mbps peaked
at a delay of 1.97 s before, and then skipped 5 chunks: the padding had made the player 1 s late, so the raise started at an old
keyframe. Behind a policer, a raise now waits up to 2 s until playback has recovered.

**Test.** `TimelineTest.FirstChunksAfterASwitchAreNoBacklog`, `TimelineTest.DeadlineOfTheFirstChunkFollowsItsStatedAge`
and `StartAgeTest`. `PolicerLowersOnceAlthoughItBuildsNoQueue` now also requires that nothing is skipped.
