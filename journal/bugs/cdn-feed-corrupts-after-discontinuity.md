# A discontinuity on the CDN gives corrupt or repeated frames.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). After a new `EXT-X-MAP`, all frames were corrupt. After a restart of the timestamps, a segment played up to three times.

**Cause.** FFmpeg's demuxer ignores both tags, and the reopened playlist started before the discontinuity.

**Fix.** `CdnPlaylistFilter` ends the playlist at the discontinuity, and the next demuxer starts after it.

**Test.** `test_frames_after_a_discontinuity_have_their_own_parameter_sets` and `CdnPlaylistFilterTest.PlaylistEndsBeforeADiscontinuityOrAnotherInitializationSection`.
