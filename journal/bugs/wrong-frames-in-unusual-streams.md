# Some unusual streams give wrong frames at a switch or a skip

Status: open. Area: Ingest and players.

A code review listed these (K23). The truncated frame at the end of a match is
[fixed](match-boundary-has-broken-frames.md).

So are the leading pictures of an open GOP after a switch or a skip in a ladder. `LeadingPictureFilter` removes them in H.264, HEVC
and MPEG-2, and replaces an H.264 reference picture by [a repetition](../open-gop.md#leading-reference-pictures). The picture holds for
those frames. `test_switch_between_open_gops_shows_only_source_pictures` shows it.
[Unaligned PES packets](unaligned-pes-gives-wrong-pictures.md) and
[audio frames that span PES packets](audio-frame-that-spans-pes-packets-is-cut.md) are fixed too. For the others no fix was built.

| Fault | Why it remains |
|---|---|
| With unaligned audio PES packets, MPEG-TS output can start inside an audio frame | The output is the encoder's bytes up to the first splice. |
| A stopped rendition's last frame is omitted | Nothing shows that it is whole. The library now reports the loss. |
| PCM macroblocks in CAVLC are corrupted at an open-GOP start | It needs a macroblock parser. |
| After a skip, a keyframe that starts inside a PES packet has its first bytes twice | The player cannot tell them from the parameter sets in the preamble, which it may need. |
| A browser once lacked a frame after a pause | It was not reproduced. |
| The reference filter's fuzz property excludes a replaced first frame | It was not examined again. |

`test_audio_starts_at_a_frame_after_a_join` shows the first, and is expected to fail. The others have no test.
