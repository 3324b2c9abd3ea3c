# Playing across a rendition switch

**Decision.** One splicer between the player and all outputs rewrites the transport stream, and the origin repeats in a
keyframe's preamble the audio that a switch would miss.

## Problem

The player switches between whole chunks at a keyframe. Concatenating them is not enough:

- Programs of one multiplex have different PIDs, and demuxers treat a new PID as a new stream.
- Separate inputs have unrelated continuity counters, which decoders report as loss.
- A rendition that stops, or that the line cannot carry, ends inside a frame.
- A rendition with B-frames decodes the same keyframe earlier than one without, so the DTS steps back.
- At the keyframe, each rendition has sent a different amount of audio.

## Where to splice

| Option | Verdict |
|---|---|
| Demultiplex, and multiplex again with FFmpeg | Loses subtitles, cues and descriptors, changes the bytes of viewers who never switch, and is unavailable in WebAssembly |
| Treat a switch as a skip | HLS and the page already recover from one, but lose the frame in the parser and the queued audio. MPEG-TS gains nothing |
| Give all renditions the same PIDs at the origin | Chunks would no longer be the encoder's bytes, and counters, audio and truncation would remain |
| Rewrite packets in the player | Chosen. HLS and the page then see only new parameter sets at a keyframe |

The splicer adds an offset to each PID's counter instead of renumbering, so that the encoder's own losses stay visible.

Truncation cannot be repaired after the bytes have left, so the splicer holds the frame in progress. A decoder learns that a
frame is complete from the start of the next, so this costs up to one frame interval of delay. A stream with one rendition
does not pay it.

## The audio gap

We guessed that renditions with the same audio have the same interleaving. The first test disproved it: with identical audio,
one frame per PES packet, and B-frames in only one rendition, 11 of 283 audio frames were lost in five switches, because
FFmpeg interleaves by DTS. With its default batches of 2,930 bytes and different audio rates, a switch can lose a whole batch,
180 to 350 ms. Removing a repeat is easy, but a gap needs bytes from somewhere:

| Source | Cost | Verdict |
|---|---|---|
| Silence | Audible at about every second switch | Remains as the fallback in HLS and the page |
| The player fetches 0.4 s of either rendition around the keyframe | 200 KB at 4 Mbps for 6 KB of audio, when the line or the edges are full | No |
| Every preamble repeats the last 350 ms of audio | 1.1% of a 4 Mbps stream, for every viewer | No |
| A preamble repeats only what another rendition has not sent | Nothing if they are interleaved alike | Chosen |

The origin cannot wait for the other renditions to reach the keyframe. For those that are behind, it assumes the largest
difference of the last 32 keyframes, or their present position if that is later. Using only the present position would have
repeated audio for as long as one encoder lags another. The repeated bytes count against the saving of
[packing](chunk-packing.md), so admission stays right.

With this, `tests/e2e/test_rendition_splicing.py` switches at every keyframe and gets exactly the source's video and audio
frames, with their timestamps, across other sizes, programs, reordering depths and batch sizes.

## Behind a slowing downlink

`tests/e2e/measure_rendition_switches.py` steps `tc tbf` through 8, 3, 1.5 and 8 Mbps, with four programs of camera video at
4,000, 2,400, 1,200 and 500 kbit/s, B-frames, and audio at three rates. The first runs had no skip, decoding error, or missing
video or audio frame. But Chromium froze for up to 1.5 s while the data had paused for only 0.6 s.

A trace of the video element showed it waiting with 0.4 s buffered after an underrun, where it starts with less after a seek.
The second step down was also the worse one, because the page had caught up again in between. The longest freeze of each run
through the two steps down, on a busy machine:

| Page | Longest freeze, ms |
|---|---|
| As before | 516, 838, 866, 1,150 |
| Seeks once 0.25 s is buffered after an underrun | 567, 833, 850, 866 |
| Buffers 1 s while the picture is smaller than it has been | 349, 450, 717, 1,234 |
| Both | 333, 350, 482, 1,302 |
| Both, and seeks from 0.2 s (chosen) | 266 to 812 in 12 runs, with a median of 473 |

The two freezes above 1.2 s were at the first step down, where the buffer is still 0.3 s. What remains is the pause in delivery
at a switch, 0.5 to 1.3 s, and video that waits for its batch of audio.

The page's HLS format got the same two measures, and still froze for 1.3 to 2.8 s in three of six runs, with the next parts
already listed. We guessed that restarting hls.js's loader would help; it did not. Blocking the page's thread at random reproduced
the freeze without any switch. hls.js 1.7.5 had lost the `loaded` flag of a buffered part, the buffer ended a microsecond before that
segment did, and it selected the finished segment for ever. The page now sets the flag on buffered parts: 0 such stalls in 90 s,
against 3 without.

With all of this, through the four steps:

| Client | Runs | Longest freeze, ms |
|---|---|---|
| Chromium, default format | 12 | 216 to 881 |
| Chromium, HLS | 3 | 167 to 441 |
| Firefox, default format | 1 | 103 |
| ffmpeg on `/stream.ts` | 12 | 33 to 647 |
| ffmpeg on `/stream.m3u8`, which it reads in whole segments | 12 | 144 to 1,060; above 1,000 twice |

ffmpeg's figure is that of a real-time display of its output, with no initial buffer. None of these runs had a skip, a decoding error
or a missing frame. In one further run, on an overloaded machine, ffmpeg's MPEG-TS lacked 2.6 s although the player skipped nothing;
that fits the discarding of a slow reader's queue, but we did not confirm it.

After the changes to [the wait for the keyframe](downlink-adaptation.md#the-wait-for-the-keyframe), 14 runs at `6cc4f17` had no skip and
no decoding error. The longest freezes were 70 to 450 ms in Chromium, and in ffmpeg 33 to 801 ms on MPEG-TS and 112 to 770 ms on HLS.
The freeze depends on where in the keyframe interval the step falls, which the script does not control.

## Not handled

- The leading pictures of an open GOP refer to the previous rendition. The page removes them; MPEG-TS keeps them.
