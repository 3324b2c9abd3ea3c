# An AAC frame that spanned PES packets was cut at a rendition switch or a skip.

Status: fixed. Area: Ingest and players.

**Found by** a code review (K23). FFmpeg reported invalid audio at the splice.

**Cause.** `AudioPesBuffer` expected each payload to start with a frame, and took any other payload for one frame.

**Fix.** It now follows ADTS frames across PES packets. After a splice it searches for a header that equals another
frame's. `AudioSplicer` holds the packets of an incomplete frame, removes that frame if the input ends, and starts the
next input at a frame. The preamble includes the PES packet in which the first missing frame starts.

**Wrong guess.** With small PES packets the output started inside a frame. Reading the header from an incomplete frame did
not help, because the missing bytes preceded the player's first keyframe. The tests' first PES packet has at least 700 bytes.

**Cost.** With such audio, a ladder's output waits for the PES packet that completes the frame.

**Not covered.** The first audio after a switch to another audio configuration can start inside a frame, if its PES packets are shorter
than two frames. A join and a discontinuity have [a later fix](../audio-start.md).

**Tests.** `test_switch_keeps_audio_frames_that_span_pes_packets` and
`test_skip_leaves_only_whole_audio_frames_if_they_span_pes_packets`.
