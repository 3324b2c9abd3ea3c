# The CDN feed reads encrypted playlists.

Status: fixed. Area: Ingest and players.

**Found by** a tester of [the CDN feed](../cdn-feed.md). It showed in the code: FFmpeg decrypts AES-128 for any client, and returns the samples of other methods as if they were clear.

**Cause.** The feed did not see the playlists.

**Fix.** `CdnPlaylistFilter` refuses a playlist with a key, also at a reload.

**Test.** `test_encrypted_playlist_is_refused` and `CdnPlaylistFilterTest.EncryptionIsRefusedAtAnyReload`.
