# Real encoders' streams in the browser player

**Decision.** The origin still relays the encoder's bytes by default. The page carries every audio format that the
browser decodes, and `add_aac_audio` serves the others. Timing and reference faults are repaired in the shared timeline
and filter, so HLS and the page of `fogrelay play` gain the same fixes.

All figures are single runs in headless Chromium 156, on 32 cores with a load average of 25 to 50. The streams came from
FFmpeg 5.1. No public broadcast capture was at hand.

## Sound that drifted at switches

With a High and a Baseline rendition, the beep of a flash-and-beep stream was 387 ms early after 10 switches.

The first guess was the timeline: the splicer raises the DTS by 76 ms when B-frames return, and the drift was 77 ms per
pair. That was a coincidence. FFmpeg found every flash within 5 ms of its beep in the very segments that the page had
appended, so the browser lost the audio.

A group's audio ends one composition offset after its decoding interval. Before a keyframe without that offset, four AAC
frames were therefore appended beyond the keyframe's PTS. The inference, which the fix confirms, is that Chromium
restarts all tracks at that PTS, removes those frames, and plays the rest without the gap. Audio now stops at the next
keyframe's PTS.

| `measure_audio_sync.py` | Beep minus flash, median | Range |
|---|---|---|
| Before the switches | -3 ms | -26 to 1 ms |
| During 50 switches | -2 ms | -26 to 17 ms |
| Afterwards | 2 ms | 0 to 3 ms |

Firefox was not measured, because its Web Audio does not run without an audio device.

## Lost frames

With one input frame in 23 lost, a third of the frames were shown. The filter removed stale marking operations, but a
slice could still name a missing picture in a reference list. FFmpeg 5.1 only logs that, so the strict tests passed.
Chromium stops. The test now requires an empty log.

| Option | Result |
|---|---|
| Model the decoder's buffer as the standard defines it, and replace pictures that name an evicted frame | Errors at 3 of 3 loss intervals. |
| Also model that FFmpeg removes old placeholders early | Errors at 7 of 8. FFmpeg inserts no placeholder at all if a non-reference picture had the lost frame's number. |
| Insert a picture for the lost one | Not built. It needs a sample, a PTS and an order count of its own. |
| Rewrite the reference lists | Not built. It keeps more residuals, but needs each list's default order. |
| Count placeholders as missing, and replace each picture that names a missing frame or needs a longer list than remains | Chosen. No error at 8 of 8. Chromium shows 368 frames in 16 s, of the 383 that arrive. |

A replaced picture repeats its predecessor, so it counts as shown although motion stops for that frame.

## Audio formats

The timeline fills gaps with silence, so each format needs a silent frame without an encoder. For MPEG audio that is a
header and zeros. For AC-3 and E-AC-3 it is one block of constant exponents with all SNR offsets 0. FFmpeg accepts those
with CRC checks in four channel layouts.

| Format | Chromium on Linux | Firefox ESR 153 | Carriage |
|---|---|---|---|
| AAC in LATM | Yes | Yes | Unwrapped to raw AAC. |
| MP2, MP3 in MP4 | No, under any of five codec names | As `mp3` | One SourceBuffer. |
| MP2, MP3 as `audio/mpeg` | Yes | No | A second SourceBuffer. A change to or from it restarts the Media Source. |
| AC-3 | No | No | In MP4, for browsers that report a decoder. E-AC-3 likewise. |

The guess that MP3 in MP4 would serve every browser was wrong. A decoder for AC-3 in WebAssembly was not built: the
download has 120 KB left, and a conversion at the origin costs no viewer any CPU time.

`add_aac_audio` is off by default because it changes the bytes and the rate. An added frame of about 430 bytes has its own
PES packet, which is three transport packets, or 212 kbit/s by calculation. Larger PES packets would save up to a fifth
of that, and delay the video by their duration.

## Switch points

Edges compare switch points for equality, and two outputs of one FFmpeg differed by 1.9 ms.

| Option | Verdict |
|---|---|
| Round the PTS | Two values on either side of a boundary still differ, at every keyframe. |
| A tolerance at the edge | The origin's monitor and the audio overlap would need it too, and released edges would lack it. |
| Ingest reuses the point of the first rendition to arrive, within 15 ms | Chosen. The bytes stay the same. |

A wider tolerance would match different frames at 60 frames per second. FFmpeg shifts an output with B-frames by about
60 ms more than one without, so that case still needs `-output_ts_offset`.

A rendition without video had points every 0.5 s that matched no keyframe, so its viewers could never leave it. Its first
point after a keyframe now takes that keyframe's value.

## An undecodable rendition

The catalog names no codecs, and the protocol has only a ceiling. The page therefore learns from the first initialization
segment, and sets the ceiling below that rendition. This costs one keyframe interval at the start, and cannot skip an
HEVC rendition between two of H.264. Decoding errors exclude nothing, or one damaged minute would lower a viewer for the
whole match.

## Loading under Vite

Vite 6's development server copies the module to `node_modules/.vite/deps`, where its relative URLs fail. Inlining the
worker would need `worker-src blob:` in each site's policy, and a bare package name in `new URL` would fail without a
bundler. The module instead recognizes that directory, and loads both files from the package's own.
