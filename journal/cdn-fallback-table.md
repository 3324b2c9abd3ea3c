# Each client against the CDN alone

The goal for each cell: the viewer has video, and stalls at most 1 s more than on the CDN alone.

## Clients that are not a browser

```sh
/usr/bin/python3 tests/e2e/measure_cdn_fallback.py --conditions long-outage
/usr/bin/python3 tests/e2e/measure_cdn_fallback.py --conditions rollout-0 rollout-100 outage-at-start --fog-count 22 --duration-s 90
/usr/bin/python3 tests/e2e/measure_cdn_fallback.py --conditions narrow-line --fog-count 22 --duration-s 120
```

FFmpeg packages one rendition of 3.5 Mbps in segments of 2 s. Each viewer has its own line, with a queue of 100 ms and no further delay. The media player is
`model_player.py`, which decodes nothing: it starts three segments behind, plays from a buffer of 2.5 s, and opens its URL again after a stall of 2 s. An outage is a
killed edge, which then returns. Each cell is one run on four busy cores, and has **seconds to the start / seconds of stalls**.

| Stream | Client | Rollout 0 | Rollout 100 | Outage at the start | Outage of 15 minutes | Line of 1.5 times the rate |
|---|---|---|---|---|---|---|
| HLS (CMAF) | CDN alone | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 2.7 / 0.0 |
| HLS (CMAF) | `play` | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 0.4 / 0.0 | 3.2 / 0.0 |
| HLS (CMAF) | home gateway | 0.3 / 0.0 | 0.4 / 0.0 | 0.3 / 0.0 | 0.4 / 0.0 | 3.5 / 0.0 |
| HLS (CMAF) | library | 0.8 / 0.0 | 0.4 / 0.0 | 1.4 / 0.0, stays on the CDN | 1.0 / 0.0 | 7.7 / 0.0 |
| Chunked DASH | CDN alone | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 2.7 / 0.0 |
| Chunked DASH | `play` | 0.3 / 0.0 | 0.4 / 0.0 | 0.3 / 0.0 | 0.4 / 0.0 | 3.3 / 0.0 |
| Chunked DASH | home gateway | 0.3 / 0.0 | 0.4 / 0.0 | 0.3 / 0.0 | 0.4 / 0.0 | 4.1 / 0.0 |
| Chunked DASH | library | 0.8 / 0.0 | 0.7 / 0.0 | 1.4 / 0.0, stays on the CDN | 1.2 / 0.0 | 4.3 / 0.0 |
| MPEG-TS | CDN alone | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 0.3 / 0.0 | 2.8 / 0.0 |
| MPEG-TS | `play` | 0.9 / 0.0 | 3.2 / 0.0 | 1.4 / 0.0, stays on the CDN | 3.8 / 0.0 | 3.3 / 0.0 |
| MPEG-TS | `play`, `/stream.ts` | 0.7 / 0.0 | 3.1 / 0.0 | 1.4 / 0.0 | 3.4 / 0.4 | 3.2 / 0.0 |
| MPEG-TS | home gateway | 0.8 / 0.0 | 5.0 / 0.0 | 1.4 / 0.0, stays on the CDN | 5.1 / 0.0 | 4.5 / 0.0 |
| MPEG-TS | library | 0.8 / 0.0 | 4.7 / 0.0 | 1.3 / 0.0, stays on the CDN | 4.8 / **2.5**, reopened, stays on the CDN | 4.1 / 0.0 |
| MPEG-TS | Node.js | 1.0 / 0.0 | 2.0 / 0.0 | 1.3 / 0.0, stays on the CDN | 1.9 / **4.5**, reopened, stays on the CDN | 2.7 / 0.0 |

- **Two cells miss the goal.** MPEG-TS from the library and from Node.js stops in an outage until the app opens the URL again. [They have no feed from the CDN](cdn-feed.md).
- **The start is often more than 1 s later.** An admitted MPEG-TS viewer has no earlier segments, so its buffer fills in real time. A redirect waits 1 s for an edge. On the
  narrow line, the first downloads share it with the stream until the player [leaves](one-stream-per-line.md).
- A client that was redirected [stays on the CDN](bugs/redirected-hls-client-stays-on-cdn.md) after the outage. Its line then carries only the CDN's copy.
- In the last 20 s, the narrow lines carried 1.13 to 1.34 times the stream's payload, and the CDN alone 1.03 to 1.10 times.

The first runs of the tool found that a Node.js reader [missed the redirect](bugs/node-reader-misses-redirect.md), and that MPEG-TS clients took 7 s to start in an outage.
Its first narrow line was 1.7 times the rate, because the encoder stayed below its target. The tool now measures the clip.

## Pages and loaders

[Their table](cdn-fallback-in-browsers.md#results) is measured in browsers.
