# Starting the audio of MPEG-TS output at a frame

**Problem.** If audio frames span PES packets, the first PES packet after a keyframe starts inside a frame, and FFmpeg logs an error. This
happened in 24 of 24 joins: six formats, two PES sizes, with and without a ladder.

| Option | Result |
|---|---|
| Treat the join as a splice | Tried earlier. `AudioSplicer` takes a first PES packet without a whole frame for another codec, knows only ADTS, and runs only in a ladder |
| Put the frame's start into the preamble | Players repeat a preamble after a skip, where they already have those bytes |
| Hold all output until two headers have arrived | It delays the first picture of every stream |
| **Hold only the audio, and only if it does not start with a frame** | Chosen: 0 of 24 |

`AudioStartFilter` runs for each reader, because each `/stream.ts` joins by itself. It restarts with the reader, and at a discontinuity of
a ladder. It shortens the PES packet in which the first frame starts, whose PTS already belongs to that frame. If packets of the
PID have been output, the omitted ones stay as continuation packets, so that the continuity counter has no gap. The functions that read a
frame's size moved from `remux` to `containers` for it.

**Limit.** Aligned audio must not wait, so one header suffices if it starts the first PES packet, its frame fits into that packet, and
the next header has not arrived. Audio data imitates a header with a probability of at most 2^-11, in LATM, and the output is then as before.

**Tests.** `AudioStartFilterTest` and `test_audio_starts_at_a_frame_after_a_join`.
