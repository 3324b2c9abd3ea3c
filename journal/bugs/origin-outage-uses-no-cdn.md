# While the origins are down and the edges answer, admitted MPEG-TS players never use the CDN.

Status: fixed. Area: Page and packager.

**Found by** a tester, on 0.4.0. Set `cdn_playlist_url`, wait until a player plays, and kill the only origin. After 45 s the page says "The broadcast
is interrupted at its source", and `/stream.m3u8` is a frozen playlist with status 200. A page that opens in the outage plays the CDN, and so does the
old one if the edge is killed too. CMAF clients do change to the CDN.

**Cause.** `ViewerMessages::handle_timeout` records the cause `silence`, but never sets `overflow_time_`.

**Fix.** After 3 s without a chunk and the player's part of `cdn_spread_ms`, the public URLs are offered. The packager's is not, since it needs the origin.

**Test.** `test_client_is_redirected_without_origins_or_without_edges_between_matches` and `CdnOfferTest`.
