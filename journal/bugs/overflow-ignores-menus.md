# The overflow ignored the chosen language and quality, and showed old captions.

Status: fixed. Area: Page and packager.

**Found by** a model tester. It played English at 1,000 kbit/s under menus that said German and 500.

**Cause.** The choices reached only the worker, and cues outlived their timeline. With FFmpeg's multivariant playlist
the overflow also failed altogether: only its audio variants list their codecs, so hls.js took it for audio-only and
created one source buffer.

**Fix.** `OverflowPlayback` applies the choices and feeds the same caption tracks, which are cleared at each change of
source. It removes the audio variants from such a playlist. Removing the codecs was tried first, and made hls.js choose
an audio variant. A code review also found that captions stopped after a step back in time; they now restart there.

**Test.** `test_overflow_follows_the_menus` and
`test_overflow_captions_omit_a_repeated_part_and_restart_with_the_timeline`.
