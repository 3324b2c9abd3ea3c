# Push ingest for CMAF

A broadcaster whose packager only uploads needed an HTTP server between it and the origins. The rejected options below were
estimated, not built.

| Question | Choice | Rejected |
|---|---|---|
| Which objects form a track? | The origin stores the uploads, and answers the pull code's requests from that store. Ladders, periods, failover and versions then have one implementation | Forwarding each upload at once: an upload does not say to which rendition or time it belongs. That needs the manifest, or a parser for the media, as in interface 1 of the DASH-IF protocol |
| The key | The first path segment, which every packager can send | Basic authentication: a client that waits for a challenge cannot repeat a chunked body |
| A manifest that contains the key | Refused, because every viewer would read it | Rewriting it: the stream would no longer equal the packager's |
| An origin restarts | Initialization segments and multivariant playlists are kept on disk, because FFmpeg and shaka-packager upload them only when they start | Status 412, with which the protocol asks for them again: the stream would depend on the packager's support for it |
| The packager restarted meanwhile | The stored MPD's `availabilityStartTime` differs, so the origin deletes those files, and names what it lacks | Serving them: they may belong to another encoder. HLS has no such id, so that risk remains there |
| A packager restarts within 60 s | When a name recurs, the segments from before the last initialization segment are removed, except [those that a reconnection must keep](tests-of-0.4.0.md#finds-of-the-third-pass) | Replacing each object at its upload: a chunked request precedes the upload, and would get the previous run's segment |

The HTTP server buffered each body, and so could neither forward a chunk at once nor check a key before the body. It now has
an upload handler that decides from the head.
