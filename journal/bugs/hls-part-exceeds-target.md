# An HLS part was longer than the part target if frames were missing after it.

Status: fixed. Area: Page and packager.

**Found by** a code review against [the specification](../hls-conformance.md). After 400 ms of missing frames, a part
lasted over 0.4 s, and the target is 0.334 s.

**Cause.** A frame lasts until the next one, and a part had at least one frame.

**Fix.** The time of such a frame is divided among parts. The first has the video sample, and each has its own audio, so
a part of a video-only playlist can be empty. With gaps of 0.4 and 1.2 s, hls.js showed as many frames as before, in
both browsers and with both kinds of playlist.

**Test.** `LadderServiceTest.APartBeforeMissingFramesIsWithinTheTarget`.
