# A whole frame was omitted before a loss, and unaligned audio started inside a frame

Status: fixed. Area: Ingest and players.

A code review listed these with other faults (K23). Those that gave a wrong picture or sound are fixed:
[the end of a match](match-boundary-has-broken-frames.md), [unaligned PES packets](unaligned-pes-gives-wrong-pictures.md),
[audio frames that span PES packets](audio-frame-that-spans-pes-packets-is-cut.md), [PCM macroblocks](open-gop-start-corrupts-pcm.md),
[a keyframe's repeated start](keyframe-start-repeats-after-skip.md) and [the narrowed fuzz property](reference-filter-replaces-first-frame.md).

So are the leading pictures of an open GOP after a switch or a skip in a ladder. `LeadingPictureFilter` removes them in H.264, HEVC
and MPEG-2, and replaces an H.264 reference picture by [a repetition](../open-gop.md#leading-reference-pictures). The picture holds for
those frames. `test_switch_between_open_gops_shows_only_source_pictures` shows it.

The last two were [the whole frame before a loss](../frame-ends.md), for which a limit remains, and [the first audio after a join](../audio-start.md).
