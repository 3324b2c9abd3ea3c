# Irregular or converted audio differs for up to 9 s if all origins have lost chunks that only one packager received.

Status: open. Area: Page and packager.

**Found by** a code review of [the fix for a packager's start](irregular-audio-differs-between-packagers.md). The video
is equal, and the audio is at most one frame apart.

**Cause.** The audio depends on the last 9 s of input, of which this packager lacks a part. Likewise, a new packager
cannot know the offset of audio that has a time base of its own, or the sample rate of a track that has been silent for
32 s.

**Attempts.** An outage or a pause of the packager [no longer causes it](packager-skips-available-chunks.md). For chunks that no
origin has, the packager cannot compute the other one's bytes, so it can only withhold or rename its own:

- Publishing nothing for 9 s after each loss was built. It removed the difference, but stopped the playlist for that long,
  also with regular audio, which `AnOutageOfOnePackagerGivesNoNameOtherMedia` forbids. It was reverted as the worse fault.
- Names that depend on the content would change the URIs of listed segments at a failover, which HLS forbids.

**Test.** `LadderServiceTest.OpenBugIrregularAudioDoesNotDependOnAPackagersLoss` is expected to fail.
