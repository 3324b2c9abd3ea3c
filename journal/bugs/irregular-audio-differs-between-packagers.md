# Audio that drifted, had lost frames or was converted differed between two packagers under one name.

Status: fixed. Area: Page and packager.

**Found by** a code review, while [the case of regular AAC](audio-differs-between-packagers.md) was fixed. With two real
packagers and MP2, MP3, LATM, AC-3 or Opus, 7 of 7 segments differed; now none does.

**Cause.** `AudioAligner` corrected the audio only when it was 40 ms from its timestamps, so its position depended on
when the packager had started. So did the positions of silent frames, and the state of the codecs.

**Fix.** The audio now depends only on the last 9 s of input. `AudioGrid` puts each frame at a multiple of its duration
in the encoder's time, after a minimum filter of 4 s against jitter. `ReproducibleTranscoder` starts new codecs every 4
s, on the same grid, and switches to them after a pre-roll; a sine shows no more error at these joins than before. A
packager fetches 32 s of history, and serves the last 20 s.

Keeping every input timestamp was rejected, because Chromium closes gaps by playing all later audio early. Names that
depend on the content would break a client's playlist at a failover.

**Cost.** Audio moves by up to half a frame, 11 ms at 48 kHz. Conversion takes an eighth more CPU time, and a start
converts 32 s instead of 20 s. A loss of chunks has [a later fix](audio-differs-after-packager-loss.md).

**Test.** `LadderServiceTest.IrregularAudioDoesNotDependOnThePackagersStart`,
`DriftingAudioDoesNotDependOnThePackagersStart`, `AudioGridTest` and `ReproducibleTranscoderTest`.
