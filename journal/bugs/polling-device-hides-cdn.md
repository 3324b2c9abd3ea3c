# One polling device hides the CDN from every other device of a home gateway.

Status: fixed. Area: Ingest and players.

**Found by** a tester, on 0.4.0. FFmpeg plays the gateway's `/stream.m3u8`, `cdn_playlist_url` is set, and `set-rollout 0` makes the gateway wait. A
second device, with another address and token, got a frozen playlist with status 200 after 10, 20, 30 and 40 s. Without the first device it is
redirected. By the code, a client that reopens the URL within three target durations is never redirected either.

**Cause.** `HlsService::has_polling_client` has one `last_reload_time_` for all clients, which each such answer renews.

**Fix.** The time is kept for each address and `User-Agent`. A client that polls gets [the CDN's video](../cdn-feed.md) in its playlist.

**Test.** `HlsServiceTest.AnotherDeviceIsRedirectedWhileOneReloads`.
