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

## Cost and limits

- These frames are not verified by the origin's signature. `--output` and `--events` never have them.
- A change repeats or omits some seconds, by the CDN's delay. `/stream.ts` then has the PIDs from 256 on, and no subtitles or cues.
- The library and the Node.js service have no demuxer for the CDN's segments, and the library has no TLS. Their apps must open the URL again.
