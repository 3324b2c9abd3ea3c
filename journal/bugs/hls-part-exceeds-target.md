# An HLS part is longer than the part target if frames are missing after it.

Status: open. Area: Page and packager.

**Found by** a code review against [the specification](../hls-conformance.md). After 400 ms of missing frames, a part lasts
over 0.4 s, and the target is 0.334 s.

**Cause.** A frame lasts until the next one, and a part has at least one frame.

**Fix.** None was tried. The gap would need parts without a video sample, which every client must be tested with.

**Test.** `LadderServiceTest.OpenBugAPartBeforeMissingFramesIsWithinTheTarget` is expected to fail.
