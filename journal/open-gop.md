# Starting Chromium in an open H.264 GOP

**Decision.** The HLS packager writes a second version of each segment that starts with an open GOP,
without anything that mentions an earlier picture. The page requests it for its first segment only.

A loss that evicts every real reference frame leaves a repetition without a picture to repeat. That case has not been tried in a browser.

## Problem

An x264 stream with `open-gop=1:b-adapt=0` showed no frame in 20 s, with about 80 restarts, in both
mpegts.js and hls.js. With adaptive B-frames it started after 0 to 12 restarts.

The first guesses were interlacing and the leading B-pictures. Both were wrong: interlaced closed GOPs
played, and so did an open GOP with `b-pyramid=none`. `ffmpeg -err_detect explode` reproduced the
failure, and `trace_headers` explained it:

1. The first P-picture after the intra picture removes the previous GOP's reference pictures with
   explicit marking operations (MMCO).
2. A decoder that starts at the intra picture invents placeholders for the last few frame numbers. A
   B-pyramid keeps older references than those, so one operation finds nothing.
3. The ffmpeg command logs that and continues. Chromium ends playback.

Leading pictures are a second, rarer cause ("Missing reference picture" in 2 of 11 configurations).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Retry until a keyframe works | The former behaviour. With a fixed B-frame pattern none ever does. |
| Raise `max_num_ref_frames`, so that there are more placeholders | They would stay until `frame_num` wraps around and collides with them. |
| Remove the operations in every GOP | It changes the reference lists of a decoder that has the earlier pictures, so it risks wrong pictures for everyone. |
| Edit the first GOP of each MPEG-TS reader | No help if the audio is MP2 or AC-3, which needs HLS, and those are the usual companions of open GOPs. |
| A second version of the segment | Chosen. It drops the leading pictures, and deletes operations on pictures before the keyframe. A slice that is left with none uses the sliding window, which evicts a placeholder. |

The price is a parser for SPS, PPS and slice headers (fuzzed), and twice the HLS memory for such streams.

## Results

| Check | Before | After |
|---|---|---|
| Chromium with hls.js, 6 streams x 2 starts, 9.3 s each | No frame in 2 of the 3 streams tried | All play, with no restart |
| Chromium with mpegts.js, the same | The same | All play within about 1 s; 11 of 12 through the fallback to HLS |
| FFmpeg 9 with `-err_detect explode`, 14 x264 configurations x 5 starts, 3 segments each | Errors in 10 of the 11 configurations tried | No error, and every picture's hash equals the source's |

The configurations cover CAVLC, slices, MBAFF, 1 to 16 references, scaling matrices, weighted
prediction, 4:2:2 and 4:4:4. Field pictures and hardware decoders were not tested. Intra refresh stays
unplayable, since Chromium presents no frame from such a recovery point; the page names the cause.

## Leading reference pictures

Dropping the leading pictures was wrong for broadcast encoders, whose leading B-pictures are references.
Each dropped one leaves a gap in `frame_num`, the decoder invents a placeholder for it, and with more of
them than `max_num_ref_frames` the sliding window evicts the keyframe itself.

| Option | Verdict |
|---|---|
| Lower `frame_num` in all later pictures | Not built. The next segment is shared by all clients, so the gap would only move there. |
| Raise the keyframe's `frame_num` | Not built. It needs lookahead to the first trailing picture, and new reference list modifications in every slice that names the keyframe. |
| Replace each leading reference picture by a P-picture of skipped macroblocks, with the same `frame_num`, order count and marking | Chosen. It needs no lookahead, and leaves the picture buffer as the encoder planned it. A CAVLC PPS of its own avoids a CABAC encoder. |

The same replacement serves for a reference picture that lost packets. With 6 leading reference pictures
and 3 reference frames, as frames and as field pairs, `ffmpeg -err_detect explode` decodes from the second
and third segments with the source's hashes. Chromium with hls.js presented 470 frames of the field stream
without an error or a gap above 0.3 s.

The first test stream failed with "top block unavailable", which looked like a fault of the generator. It was
an old fault of the rewriter: in CAVLC, PCM samples are byte-aligned, and a shorter slice header shifts them.
They are now [realigned](bugs/open-gop-start-corrupts-pcm.md). CABAC is unaffected.

## Seeks

Only the first GOP has a version for starting, so any later seek ends in a decoding error. Even the 1 ms seek after an
underrun did, in 4 of 4 runs, and the page then transcoded for a minute. With open GOPs it now catches up by its
playback rate, and restarts the engine if it is 4 s behind. On starved cores hls.js still sought by itself, in 4 of 12
runs, so an error during a seek also restarts the engine instead of transcoding.

`has_open_gop` describes the last keyframe, so an encoder restart with an IDR picture cleared it. A page that was behind
then sought within the older, open GOPs, and transcoded: in 7 of 8 runs that were behind at the restart. A test found this
only when its page loaded slowly. The page now keeps the flag until its engine restarts, and 0 of 8 such runs transcode.
The first guess, that the error arrived after the end of the seek, was refuted by recording the video element's events.
