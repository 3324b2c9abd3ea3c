# An HLS client that `fogrelay play` has redirected to the CDN never returns.

Status: open. Area: Page and packager.

**Found by** a code review of [the packager](../cdn-packager.md). FFmpeg stays on the CDN after the player's admission,
and can play only until the signed URL expires.

**Cause.** The redirect leads to a multivariant playlist, which a client loads once. It never asks the player again.

**Attempts.** A prototype in front of a real player, packager and nginx served its own multivariant playlist, and
redirected each reload of the media playlist. That needs no proxy for the media. One run each, with FFmpeg:

| After the admission | Result |
|---|---|
| Redirect to the player's playlist | No frame in 16 s. The media sequence number steps back from 95,424,685 to 1. |
| Serve the player's playlist, numbered from the end of the CDN's | 470 frames in 16 s. Their content and the audio were not compared. |

The second works, but is not in the product. The player must read the CDN's playlists for the variant URIs and the last
media sequence number, so it needs an HTTPS client. It cannot compute the number, because the origin sends its periods
only to packagers. Its timestamps differ from the packager's too, and alternate audio playlists need the same treatment.

Since then, a client of `play` that was playing before the wait [gets the CDN's video from the player](../cdn-feed.md), and returns. A new client could
get the same in place of the redirect, but the redirect to the overflow URL is documented, and apps read that URL from it. The player
[pauses the stream](../one-stream-per-line.md) while such a client stays on the CDN. The library's media player and the Node.js service's reader have
the same limit, and no such feed.

**Test.** `test_redirected_client_leaves_the_cdn_after_the_admission` is expected to fail.
