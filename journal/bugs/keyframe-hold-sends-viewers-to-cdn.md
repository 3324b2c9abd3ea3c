# The keyframe hold sends viewers to the CDN without any fault.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with 40 gateways and 10 loaders on a full cluster. Chunks paused for 1.16 s at each keyframe. About a sixth of the loaders
became `interrupted` and took every segment from the CDN, and the gateways took 4 to 9% of theirs.

**Cause.** Every output measured silence from the last *played* chunk. The gateway and the loaders leave to the CDN after 1 s plus their part of
`cdn_spread_ms`, and a loader with little buffer after 0.4 s. With a longer `playout_deadline_ms`, the hold also outlasted the 2 s after which the
remuxer flushes its frames, the 3 s of "No video", and the 3 s after which an edge counts a viewer as stalled.

**Fix.** `PlayerOutput::report_held_chunk` announces each chunk that becomes ready in or behind a held keyframe, and restarts those timeouts. They thus
expire when they would without the hold, also if an outage starts during it. A flag "is holding" would have delayed the fallback by the rest of the hold.
An edge learns nothing new: a hold ends by the playout deadline, so it counts a viewer as stalled only after that time, which also covers the players of 0.4.0.

**Tests.** `KeyframeHoldOutputTest`, `HeldChunksRestartTheGatewaysFallbackTimeout`, `KeyframeHoldWithinALongPlayoutDeadlineIsNoStall`, and the three that end with
`TimeoutCountsFromTheLastHeldChunk`.
