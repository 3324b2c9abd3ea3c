# Random access points and discontinuities in broadcast streams

**Decision.** The origin searches the video elementary stream for keyframes, regardless of PES packets. It
marks a discontinuity at once only if a decoder could not continue anyway.

## A PES packet is not a frame

The scanner classified the first slice of each PES packet. It missed a keyframe that followed another frame
in the same packet, and any parameter set after that slice.

| Option | Verdict |
|---|---|
| FFmpeg's parsers | They return a frame when the next one starts. Every frame would wait a frame interval, since a mark must precede its bytes. |
| Mark the start of the PES packet that holds the keyframe | Every PES packet must be retained to its end, and a joining decoder first receives frames that it cannot decode. |
| Mark the transport packet in which the keyframe starts, with a PES header in the preamble | The previous frame's last bytes would follow the preamble's PPS, and corrupt it. |
| Mark the *next* transport packet, with a PES header and the keyframe's first bytes in the preamble | Chosen. No delay is added, and a joining decoder starts at the keyframe's first byte. |

The price: a player that inserts the preamble after a skip must [clear its copy](bugs/keyframe-start-repeats-after-skip.md) of those first bytes. Streams whose
keyframes start PES packets have the same marks and preambles as before.

One guess was wrong. We took the 3-byte start code for a frame's first byte, but the zero before it belongs
to the frame and decides which PES header's PTS applies. Two of 300 random remultiplexings ended a PES packet
exactly there. The fuzzer then found a crash: a second keyframe was marked at a packet that the first one's
mark had already delivered.

## What is a discontinuity

Each lost video packet was marked, and outputs resumed at the next keyframe. With two losses a second and a
keyframe every 2 s, HLS had 0 frames where ffmpeg decoded 425. Without the mark, and with the packager
that reads continuity counters itself, it had 300. A loss is now only counted.

A timestamp jump or an audio change is still worth reporting, but the frames after it decode. Its mark
therefore waits for the next random access point, which after an encoder restart is the same packet. The
jumps since the previous point are summed, so the two jumps of one wrong timestamp cancel out.

## RTP

One swapped pair of datagrams cost HLS 50 of 100 frames. A fixed jitter buffer would delay every packet,
so only a gap waits, for 200 ms: less than the 300 ms after which a backup encoder takes over.

Discarding every sequence number that is not new would have broken two kinds of sender that worked: one that
restarts with the same SSRC, and one that never advances the number. A duplicate must therefore also have the
same payload hash. FFmpeg's RTP over SRT showed one more case: an RTCP sender report precedes the first RTP
packet.

## The rules, at commit 2b6cfa8

A player starts at a random access point: an H.264 IDR picture, recovery point, or intra picture
after an SPS, or after 64 pictures without one of those, any intra reference picture, but never a
second field; an HEVC IRAP picture; a sequence header or a flagged frame of another video codec; or,
without video, an audio frame every 0.5 s. The origin signs a *preamble* with each one: the current PAT
and PMT, and the parameter sets if the keyframe lacks them, with continuity counters that the stream
continues. If the keyframe starts inside a PES packet, the preamble also holds its first bytes, so that
a player receives nothing of the previous frame.

To classify a frame, the origin retains its packets until its first slice header arrives. No decoder
could use them sooner.
