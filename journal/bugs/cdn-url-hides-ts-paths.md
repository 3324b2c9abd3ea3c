# With `cdn_url` in its file, a waiting MPEG-TS viewer got the CDN's 404 for `/stream.m3u8`.

Status: fixed. Area: Ingest and players.

**Found by** a tester, on 0.4.0. One file for a cluster with both formats is enough.

**Cause.** `PlaybackServer` assumed CMAF until the first chunk.

**Fix.** It takes the format from the catalog. Until an edge has answered, `/stream.ts` is the player's own, and so is `/stream.m3u8` if
`cdn_playlist_url` is set.

**Test.** `test_failing_playlist_url_gives_way_to_the_backup`.
