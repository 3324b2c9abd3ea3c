# Push ingest for CMAF

A broadcaster whose packager only uploads needed an HTTP server between it and the origins. The rejected options below were
estimated, not built.

| Question | Choice | Rejected |
|---|---|---|
| Which objects form a track? | The origin stores the uploads, and answers the pull code's requests from that store. Ladders, periods, failover and versions then have one implementation | Forwarding each upload at once: an upload does not say to which rendition or time it belongs. That needs the manifest, or a parser for the media, as in interface 1 of the DASH-IF protocol |
| The key | The first path segment, which every packager can send | Basic authentication: a client that waits for a challenge cannot repeat a chunked body |
| A manifest that contains the key | Refused, because every viewer would read it | Rewriting it: the stream would no longer equal the packager's |
| An origin restarts | Initialization segments and multivariant playlists are kept on disk, because FFmpeg and shaka-packager upload them only when they start | Status 412, with which the protocol asks for them again: the stream would depend on the packager's support for it |
| The packager restarted meanwhile | The stored MPD's `availabilityStartTime` differs, so the origin deletes those files, and names what it lacks | Serving them: they may belong to another encoder. In HLS, [a lower sequence number](bugs/outdated-hls-header-after-downtime.md) shows it |
| A packager restarts within 60 s | [The previous run's uploads are removed](#where-a-run-begins) | Replacing each object at its upload: a chunked request precedes the upload, and would get the previous run's segment |

The HTTP server buffered each body, and so could neither forward a chunk at once nor check a key before the body. It now has
an upload handler that decides from the head.

## Where a run begins

Release 0.4.0 removed a run when a name recurred, which [missed a packager with a window](bugs/pushed-restart-serves-previous-run.md). The store now asks two
questions: has the packager restarted, and which upload was its first?

It has restarted if `availabilityStartTime` changes, if an initialization segment or a requested name gets other bytes, or if a playlist goes back after
new initialization segments. Repeated initialization segments alone prove nothing, because a packager also sends them after a reconnection.

| The run's first upload | Result |
|---|---|
| The manifest that shows the restart | Loses the first segment, which precedes its manifest |
| The latest initialization segment | Loses the first video segment if the audio starts later |
| The first of the latest group of initialization segments; a manifest or a recurring path ends a group | Chosen. If none has followed the previous MPD, the packager sends its MPD first, and the run begins there |

Letting the reader report a restart would have kept the test in one place. But the reader learns of it only by reading, and could get an old segment first.
