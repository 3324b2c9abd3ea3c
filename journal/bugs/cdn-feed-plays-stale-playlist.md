# The CDN feed plays a playlist that has stopped, and reaches the backup only after 30 s.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). Clients got two segments of another match.

**Cause.** Only `EXT-X-ENDLIST` was checked. The timeout of 15 s applied twice, because the frames that FFmpeg flushed renewed it.

**Fix.** A playlist must gain a segment within 1.5 target durations and 1 s before it is played, and the first timeout is final. With segments of 2 s, the backup starts after 6 s.

**Test.** `CdnPlaylistFilterTest.StalePlaylistIsRefused` and `test_frames_after_a_discontinuity_have_their_own_parameter_sets`.
