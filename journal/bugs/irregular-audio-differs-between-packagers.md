# Audio that drifts, has lost frames or is converted differs between two packagers under one name.

Status: open. Area: Page and packager.

**Found by** a code review, while [the case of regular AAC](audio-differs-between-packagers.md) was fixed. The video is
equal. At a failover, a client's audio can step by up to 40 ms.

**Cause.** `AudioAligner` corrects the audio only when it is 40 ms from its timestamps, so its position depends on when
the packager started. So do the positions of silent frames, and the state of the encoder that converts MP2 or AC-3.

**Fix.** None. Keeping every input timestamp would remove the history, but also the correction, and Chromium closes gaps by
playing all later audio early. A grid without hysteresis would turn jitter into audible corrections. Neither was built. The
origin would have to decide the corrections, and convert the audio, once for all packagers.

**Test.** `LadderServiceTest.OpenBugDriftingAudioDoesNotDependOnThePackagersStart` is expected to fail.
