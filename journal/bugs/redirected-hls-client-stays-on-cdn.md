# An HLS client that `fogrelay play` has redirected to the CDN never returns.

Status: open. Area: Page and packager.

**Found by** a code review of [the packager](../cdn-packager.md). FFmpeg stays on the CDN after the player's admission,
and can play only until the signed URL expires.

**Cause.** The redirect leads to a multivariant playlist, which a client loads once. It never asks the player again.

**Fix.** None was tried. The player would have to fetch and repackage the CDN's stream.

**Test.** `test_redirected_client_leaves_the_cdn_after_the_admission` is expected to fail.
