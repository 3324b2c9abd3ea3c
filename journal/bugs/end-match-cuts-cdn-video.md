# `end-match` removes the CDN's video at once, so a page on the CDN misses the match's end.

Status: open. Area: Page and packager.

**Found by** a tester, on 0.4.0. `cdn_playlist_url` has ordinary segments of 6 s, and the page is outside the rollout, about 20 s behind. The picture
ends 1 to 3 s after `end-match`, and 13 s of buffered video are never played. An admitted page plays to the end.

**Cause.** `FogrelayPlayer.#handleStatus` calls `setOverflowUrls([])` for `ended`, which destroys the source.

**Suggested fix,** not attempted. Let the CDN play for its present latency, or until `EXT-X-ENDLIST`.

**Test.** None.
