# A whole frame can be omitted before a loss, and unaligned audio can start inside a frame

Status: open. Area: Ingest and players.

A code review listed these with other faults (K23). Those that gave a wrong picture or sound are fixed:
[the end of a match](match-boundary-has-broken-frames.md), [unaligned PES packets](unaligned-pes-gives-wrong-pictures.md),
[audio frames that span PES packets](audio-frame-that-spans-pes-packets-is-cut.md), [PCM macroblocks](open-gop-start-corrupts-pcm.md),
[a keyframe's repeated start](keyframe-start-repeats-after-skip.md) and [the narrowed fuzz property](reference-filter-replaces-first-frame.md).

So are the leading pictures of an open GOP after a switch or a skip in a ladder. `LeadingPictureFilter` removes them in H.264, HEVC
and MPEG-2, and replaces an H.264 reference picture by [a repetition](../open-gop.md#leading-reference-pictures). The picture holds for
those frames. `test_switch_between_open_gops_shows_only_source_pictures` shows it.

## The last frame before a loss

A stopped rendition's last frame is omitted. A browser also once lacked the last whole frame before a skip, which a unit test now
reproduces.

**Cause.** Only the start of the next frame shows that a frame is whole. The loss is reported.

**Attempt.** The splicer kept a frame whose last transport packet had stuffing, which usually ends a PES packet. In 20 skips this
recovered 11 frames. With two PES packets for each frame, it recovered 13 and gave one wrong picture, so it was reverted. A certain
answer needs the entropy decoder of each codec.

**Tests.** `DecoderFeedTest.OpenBugAStoppedRenditionDeliversItsLastWholeFrame` and
`PageOutputTest.OpenBugAWholeFrameThatEndsTheChunkBeforeASkipIsShown` are expected to fail.

## The first audio after a join

With unaligned audio PES packets, MPEG-TS output can start inside an audio frame, as the encoder's stream does for any receiver. In 40
joins with AAC and MP2 and five PES sizes, FFmpeg logged errors, and its samples were within 4 of the source's 16-bit values after the
first frame, which lacks its overlap at any join.

**Attempt.** Treating a join as a splice did not help: a first PES packet without a whole frame looks like another codec. The player would
have to discard audio until it has found two frames. That was not built, because the output is promised to be the encoder's bytes up to the
first splice. The preamble cannot carry the frame's start either, since released players would repeat it after a skip.

**Test.** `test_audio_starts_at_a_frame_after_a_join` is expected to fail.
