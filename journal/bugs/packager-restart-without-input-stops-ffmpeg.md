# FFmpeg stopped if a packager restarted while the encoder was silent.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The encoder had been silent for 22 s, and the backup packager still had the playlist.

**Cause.** The restarted packager has no video, so it answers 503, or 404 if only one rendition is silent. nginx passed
that on, and FFmpeg stops at the first playlist that fails.

**Fix.** nginx serves the previous playlist after these two as well. Operators must update their copy of
`nginx-cache.conf`. A failover after 503 was rejected, because one silent stream would disable the primary for all.

**Test.** `test_cache_serves_the_previous_playlist_if_a_packager_has_no_video`.
