# While the origins are down and the edges answer, admitted MPEG-TS players never use the CDN.

Status: open. Area: Page and packager.

**Found by** a tester, on 0.4.0. Set `cdn_playlist_url`, wait until a player plays, and kill the only origin. After 45 s the page says "The broadcast
is interrupted at its source", and `/stream.m3u8` is a frozen playlist with status 200. A page that opens in the outage plays the CDN, and so does the
old one if the edge is killed too. CMAF clients do change to the CDN.

**Cause.** `ViewerMessages::handle_timeout` records the cause `silence`, but never sets `overflow_time_`.

**Suggested fix,** not attempted. After the silence timeout, offer the public URLs, but not the packager's, which needs the origin.

**Test.** `test_client_is_redirected_while_the_origins_are_down` is expected to fail. It covers only `fogrelay play`.
