# An HLS client that `fogrelay play` has redirected to the CDN never returns.

Status: open. Area: Page and packager.

**Found by** a code review of [the packager](../cdn-packager.md). FFmpeg stays on the CDN after the player's admission,
and can play only until the signed URL expires.

**Cause.** The redirect leads to a multivariant playlist, which a client loads once. It never asks the player again.

**Fix.** None was built. In an experiment, one playlist listed a packager's segments and then a player's, of the same
rendition, and FFmpeg decoded 290 of its 300 frames. So the player could proxy the CDN's playlists and renumber its own.
That needs an HTTPS client with the CDN's credentials.

**Test.** `test_redirected_client_leaves_the_cdn_after_the_admission` is expected to fail.
