# An overflow URL served a revoked account for up to 4 hours

Status: fixed. Area: Access.

A code review found it (K14), and the manual admitted it. [The long lifetime](../signed-overflow-urls.md) was for HLS clients that
cannot renew.

The URL now lasts as long as a content key, 5 to 10 minutes by default. Pages put the latest signature into each request, without a
restart. A URL for each account could be revoked at once, but would defeat the CDN's cache of verdicts.

The cost is real: an HLS client that `fogrelay play` has redirected must reopen the player's address after that time, and a browser
without Media Source, or a page of an earlier release, restarts its playback. A longer `key_rotation_interval_ms` restores the old
lifetime, for the keys too.

`OverflowUrlTest.IsConstantForAKeyIntervalAndExpiresAfterTheNext` replaces the test of the old lifetime.
`test_page_renews_the_overflow_url_before_it_expires` shows the renewal in Chromium.
