# The CDN's video in the outputs of an MPEG-TS stream

A redirect reaches only a client that opens the URL. One that was playing `/stream.m3u8` or `/stream.ts` got nothing for a whole outage, and behind a home
gateway no app can reopen the URL for it.

| Option | Result |
|---|---|
| Redirect the reloads of the media playlist | [Tried earlier](bugs/redirected-hls-client-stays-on-cdn.md): the way back lowers the media sequence number. The CDN's target duration, containers and audio playlists differ too |
| List the CDN's segments in the player's playlist | Not built. A playlist's target duration must not change, FFmpeg ignores a second initialization section, and `/stream.ts` gains nothing |
| Read the CDN with FFmpeg's HLS demuxer, and pass its frames to the outputs as MPEG-TS | Chosen: `CdnFeed`. To the outputs it is a skip and an encoder's restart, which clients already handle |

The feed runs only while a CDN URL is offered and a client is playing. It starts two segments from the playlist's end, and may be 4 s early, which restores
what the clients' buffers have lost while the player detected the outage. After a failure it takes the next URL, or the renewed signed one, and continues at the
first new keyframe. FFmpeg verifies no certificate by default and passes that option to no segment, so the feed sets it for each request.

In an outage of 30 s, the [model player](cdn-fallback-table.md) stalled for 0.1 to 0.2 s on HLS and 0.9 s on `/stream.ts`, and did not reopen its URL. With
no URL for the feed, which a mistake in the tool's first settings caused, `/stream.ts` stalled for the whole outage.

## What FFmpeg's demuxer must not get

A tester found that the first version played whatever the demuxer returned. The demuxer ignores `EXT-X-DISCONTINUITY` and a second `EXT-X-MAP`, treats unknown
methods of `EXT-X-KEY` as clear, and exposes no playlist.

| Option | Result |
|---|---|
| Revert the feed | Every playing client stalls for the whole outage again |
| An HLS client of our own | Not built. It needs byte ranges, packed audio and the interleaving of renditions, which the demuxer has |
| Load each playlist a second time to check it | Not built. The two copies can differ |
| Filter each playlist in `io_open` | Chosen: `CdnPlaylistFilter`. It ends the playlist before a discontinuity, and a new demuxer continues after it |

A stale playlist differs from a live one only in that it does not advance: dates are optional, and the viewer's clock can be wrong. So the feed waits for one new
segment. `select_cdn_variant` matches the CDN's streams to the entries of the played PMT, and the muxer writes them with those PIDs and languages.

## Cost and limits

- These frames are not verified by the origin's signature. `--output` and `--events` never have them.
- A change repeats or omits some seconds, by the CDN's delay. `/stream.ts` then has no subtitles or cues.
- The wait for a new segment delays the feed by up to a segment's duration. The stalls above were measured without it.
- Each request has its own connection, because FFmpeg does not call `io_open` for a persistent one.
- The feed refuses a CDN that lacks one of the stream's languages or has another codec, such as AAC for a stream with only MP2. It compares two-letter codes for 24 languages.
- A player that has never played a chunk has no feed: its readers of `/stream.ts` wait for the admission.
- The library and the Node.js service have no demuxer for the CDN's segments, and the library has no TLS. Their apps must open the URL again.
