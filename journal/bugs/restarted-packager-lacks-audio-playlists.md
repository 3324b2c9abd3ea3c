# FFmpeg stopped at a packager's restart if the encoder now had fewer audio tracks.

Status: fixed. Area: Page and packager.

**Found by** a model tester. An encoder with one language replaced one with two, and the packager restarted
later. `video/media.m3u8` answered 404, and FFmpeg exited.

**Cause.** The set of playlists, and through it the name of the initialization segment, depended on the highest number of
audio tracks that the process had seen.

**Fix.** A packager always serves `video/` and all eight audio playlists, and those with equal media share their bytes. Only
the present tracks name the initialization segment. The cost: a stream with one language is multiplexed and stored twice,
as one with two already was.

**Test.** `LadderServiceTest.ThePlaylistsOfAnEarlierEncodersAudioTracksExistInEveryPackager`.
