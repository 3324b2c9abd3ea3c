# Confirming the last frame before a loss

**Problem.** A player omitted the frame in progress before a skip, and at the end of a rendition, because only the start of the next frame
shows that a frame is whole. At a low bitrate the timer ends most chunks, and they then end with a whole frame. A real player at
400 kbit/s, whose edge was paused ten times for 3.3 to 3.6 s, lost a whole frame in HLS at 10 of 10 interruptions. At 3 Mbit/s it lost none, because
full chunks end inside frames.

## Options

| Option | Result |
|---|---|
| The player takes stuffing for the end of a frame | Built earlier, and reverted: with two PES packets for each frame, 1 of 14 recovered frames was a wrong picture |
| The origin does so, while no PES packet of the connection has ended inside a frame | Not built. It would also cover a stopped MPEG-TS input, but the first exception can give a wrong picture. Multiplexers split only frames above 64 KB, for example |
| One flag for the chunk's own end | The first guess. When the timer ends a chunk, the next frame has not arrived, so the origin does not have the fact either. It would cover only keyframes of a ladder, and RTMP |
| The chunk waits for the next frame | It adds up to one frame interval to every such chunk |
| The timer ends the chunk before its last frame | It adds no delay, but raises the chunk rate, on which admission depends |
| **Later chunks confirm earlier ones** | Chosen. The player needs the fact only when it continues after the skip, and by then the origin has seen the next frame |

## Design

`TsScanner` reports where the previous frame ended when a frame starts, and RTMP and the match clock report it at once. `Chunker` turns
that into a mask of 64 chunks. The header has no free bit, so the mask starts the padding, which is signed and which older nodes ignore.
A stored chunk has zeros there, and confirms nothing. The mask takes no room from the payload: a full chunk with fewer than 8 free bytes
loses the oldest bits. Chunks without frame ends, such as the simulator's, keep their bytes.

In a ladder, `RenditionSplicer` keeps an unconfirmed frame at a skip until the next chunk, and marks that output with `precedes_skip`.

**Result.** 0 of 10 in the same run, and no wrong picture (one run each, decoded by FFmpeg). A stopped RTMP rendition now plays its last frame.

## Limit

If MPEG-TS input stops, nothing follows its last frame. An encoder that stops after a whole frame and one that stops between two PES packets
of a frame send the same headers, lengths and stuffing. Only the entropy decoder of the codec can tell them apart, and the origin has none.
The frame is omitted, as it is if no later chunk of the track plays within the mask's range.

**Tests.** `FrameEndTest`, `test_frame_before_a_skip_is_shown_exactly_if_it_is_whole`, `test_stopped_rtmp_rendition_plays_its_last_frame`, and for the limit
`AStoppedRenditionOmitsALastFrameThatTheOriginHasNotConfirmed` and `AFrameWhoseEndNoChunkConfirmsIsOmittedBeforeASkip`.
