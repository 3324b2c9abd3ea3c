# The packager, and overflow

**Decision.** A separate process follows the origins and serves Low-Latency HLS to a CDN. Renditions share a clock that is
keyed by the encoder's PTS. A waiting player's page plays the CDN, and its HLS address redirects there.

## Source of the chunks

A `fogrelay play` for each rendition needed no new code, but it needs admission, so a restart on a full system would leave the
overflow waiting with everyone else. Serving HLS from the origin would put TLS and the public network on the machine with the
signing key. The packager therefore uses the edges' `OriginFollower`.

## Aligning renditions

[The shared timeline](shared-timeline.md) has replaced this design, the random directories and the discontinuity at a restart.

Each rendition's timeline starts at its own first keyframe and closes its own gaps, so independent packagers agree only until
one of them loses a chunk.

| Option | Verdict |
|---|---|
| Restart all renditions when one has a gap | One failing encoder would disturb every viewer |
| Use the encoder's timestamps | They step back at an encoder restart, and give no sequence numbers |
| Fill a gap with `EXT-X-GAP` segments | More states, for a rendition that the multivariant playlist no longer lists |
| The first rendition at a keyframe defines its time and numbers | Chosen. One that returns adopts them, and stops listing its older segments |

## Caching

- Media is immutable for an hour, so a name must never return. Indices from the wall clock suffice for a restart, but two
  packagers would collide, so each track has a random directory.
- Errors are not cached. Part names are predictable, so one early request would otherwise store a 404 for everyone.
- Only `_HLS_` parameters change a response. The player's `?strict` and `?start` would let one client choose what a cache
  that ignores them serves to all.

## Access

CORS with `*` on loopback would let any web page read the stream, so the pull secret is required there too. It is not in
`Authorization`, which a CDN may use for its viewers and may treat as a reason not to cache.

## HTTP/2

nghttp2 supplies framing, HPACK and flow control, on the sockets and routes of the existing server. Leaving it to a proxy was
the alternative, but each blocked reload then holds a connection. It is off on the admin ports, which need neither.

## Measurements

One run each, on a busy machine, with the match clock at 4,000, 1,200 and 500 kbit/s.

| Quantity | Result |
|---|---|
| Packaging the three renditions | 2.4% of a core, and 60 MiB |
| `h2load` with 8 connections on one 127 KB part, without TLS | 13,500 requests per second over HTTP/2, and 13,900 over HTTP/1.1 |
| Camera to screen through nginx, with hls.js | 1.4 s in Chromium, and 1.2 s in Firefox |
| Longest frame interval in 8 forced rendition switches, with B-frames and two languages | 269 ms |

A restart of the packager first stopped Chromium for good. nginx's own 502 had no CORS header, so hls.js saw status 0 and, on a
machine with only loopback, waited for the network to return. The cache must add the header to its errors.

## A restart is a discontinuity

The browser test of a restart timed out in one run. Tracing 12 restarts after about 8 s of uptime found two faults.

In 4 of them the picture froze for 7 to 9 s. The initial sequence number assumes segments of 0.45 s, so with segments of 1 s a
restart skips 1.2 numbers for each second of uptime. hls.js counts each as a target duration and the page seeks there. The
timestamps then move the live position back, and the playhead waits for it. After an hour's uptime that would take over an hour.

| Option | Verdict |
|---|---|
| Seek backwards in the page | Not built: it would not help other pages that use hls.js |
| Start the discontinuity sequence from the wall clock too | Chosen. hls.js then maps the new timestamps to its own estimate: no freeze in 12 restarts. The number also no longer decreases |

The other fault was the test's. After the errors hls.js may stay in the lower rendition, where the frame probe missed the bar code.

## Returning from the CDN

The page can switch in both directions. An outside HLS client that has followed the redirect never asks the player again, so it
returns only when it reopens the address. A seamless return would need the player to fetch and repackage the CDN's stream, and
was not built.
