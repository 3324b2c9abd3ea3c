# Irregular or converted audio differs for up to 9 s after one packager has lost chunks.

Status: open. Area: Page and packager.

**Found by** a code review of [the fix for a packager's start](irregular-audio-differs-between-packagers.md). The video
is equal, and the audio is at most one frame apart.

**Cause.** The audio depends on the last 9 s of input, of which this packager lacks a part. Likewise, a new packager
cannot know the offset of audio that has a time base of its own, or the sample rate of a track that has been silent for
32 s.

**Fix.** The first fix bounds the difference, which was permanent. Removing it would take a packager that publishes
nothing for 9 s after each loss, which is worse for its viewers.

**Test.** `LadderServiceTest.OpenBugIrregularAudioDoesNotDependOnAPackagersLoss` is expected to fail.
