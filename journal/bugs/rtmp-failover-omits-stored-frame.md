# With RTMP, a failover could truncate or omit a frame in `fetch --output`.

Status: fixed. Area: Origin.

**Found by** a model tester: 5 of 10 rolling restarts. `fetch` exited with 0.

**Cause.** The origins' bytes differ, so `ChainTail::locate_end` found the position by media time. It passed over the whole frame in which the last chunk ends.

**Fix.** Only the first packet of a frame has timestamps. The new leader searches for the chain's newest two adjacent packets that it has too, and counts the remaining ones by their PIDs. For that, all origins
must divide a frame into equal packets. FFmpeg's muxer wrote a PCR into every second or third frame, with a phase that depends on the start of the connection, so it now writes one into each.

| Option | Verdict |
|---|---|
| Store the whole frame again as late input | `fetch` would have its first part twice |
| End chunks only on frames | It fails for a frame that exceeds a chunk |
| A late record that replaces the truncated frame | It changes the stored format |
| **Match the packets without timestamps** | Chosen |

On real processes, with five rolling restarts of three origins, the copy had five damaged frames before, and none of 1,252 after (one run each).

**Cost.** At most 8 bytes for each frame. Viewers still continue at a keyframe, because the timestamps may differ. The continuity counters in the copy jump there. The position is still by media time if the
leader ran 0.4.0 and divided the frame differently, or if no frame among its last 32 packets has over two of them.

**Tests.** `FrameCutTest.FailoverBetweenDifferentBytesStoresTheRestOfAFrame` and `InputFailoverTest.FailoverAfterThePacketWithAFramesTimestampsStoresTheRest`. The first cut its frame after 6.5 packets.
That cut still fails, but it violates the contract of `InputData::bytes`, which has whole packets. A model reviewer replaced it with all twelve cuts between the frame's packets, and confirmed the fix on real
processes: twelve stops and kills of the leader damaged or omitted none of 2,289 video frames.
