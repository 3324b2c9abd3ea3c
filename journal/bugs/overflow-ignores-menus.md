# The overflow ignored the chosen language and quality, and showed old captions.

Status: open. Area: Page and packager.

**Found by** a model tester. It played English at 1,000 kbit/s under menus that said German and 500.

**Cause.** The choices reached only the worker, and cues outlived their timeline.

**Fix.** `OverflowPlayback` applies the choices and feeds the same caption tracks, which are cleared at each change of
source.

**Test.** `test_overflow_follows_the_menus` in tests/e2e/test_web_recovery.py.
It is expected to fail: language and quality are right with the real packager, but the test fails with FFmpeg's playlist, for
an untraced cause. The captions are unverified.
