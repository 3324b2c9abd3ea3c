# A track format for the broadcaster's own objects

A broadcaster with DRM could not use fogrelay: ingest and all outputs assumed clear MPEG-TS. A trial tunnelled
shaka-packager's encrypted segments through unchanged edges and fog nodes, and three unmodified players played them.
Shaka Player refused sample encryption in MPEG-TS, which would also have put the DRM keys on the origin. So a track now
carries HTTP objects. The rejected options below were estimated, not built.

| Question | Choice | Rejected |
|---|---|---|
| Framing | Records that the chunker divides, so a chunk starts with a header of about 14 bytes | Fixed cells pad each of 120 frames a second. A byte stream cannot be resumed after a skip. |
| Object id | 64 bits of the name's hash, equal on all origins | The name in each record costs 1 to 2% at 4 Mbps. A counter differs between origins. |
| Wait, or ask the CDN? | The track announces each object before a manifest names it | A timeout delays every advertisement. Templates need an MPD parser in each client. |
| Failover | The published end offset of each object, read from the log | The search for the last chunk's bytes fails, because origins interleave objects differently. |
| Playlists | The difference from the previous version, and a whole copy at segment starts within 6 kB/s | Three whole playlists of 3 kB, three times a second, cost 5%. The WebAssembly player has no zstd. |
| Parts with their own URLs | The origin compares the segment with its parts, and sends references | Both copies double the rate. Assuming a concatenation gives wrong bytes if each part has a `styp` box. |
| Audio across a switch | Once one track starts a segment, the others hold shared records until they do too | Repeating the audio costs bytes at every segment. |
| Bursts | A pacer in the ingest, which knows the segment duration | `InputShaper` discards after a silence, and a source of whole segments is mostly silent. |
| Rendition | The player's requests set fogrelay's ceiling | Substituting another rendition's bytes failed with `avc1` in the trial. |

The HTTP server ended a streamed response by closing the connection, so a player could not tell a truncated segment from a
whole one. It now has chunked responses that can be aborted.

A wrong guess in the test of switches: it requested segments of a rendition that fogrelay did not yet carry before they
existed, and the model CDN answered 404. That CDN now holds a viewer's early request, as the gateway does.

## Delay

`tests/e2e/measure_cmaf.py` first showed a median of 1.34 to 1.55 s from the packager to the gateway's client, for chunked
DASH at 4.1 Mbps. The pacer held a backlog from the start, and drained it with only a few percent of spare rate. It now
passes the first three segments of a low-latency source at once. That change alone gave a median of 0.05 s.

## Overhead

The first measurements gave 1.0 to 3.3%, less than the packet headers: on loopback, nftables counted one header for each
segmentation offload batch. Without offload, DASH has 4.2% and HLS 5.0 to 5.6%. Delivery from fog nodes, whose extra parity
stripes add to that, was not measured.

Later runs gave HLS up to 6.8%, and we suspected the playlists. The measurement was wrong. It started both counts at the end of a segment, when
that segment's last part, 2% of the run's bytes, had been uploaded but not always sent. It now starts after that part has arrived, and counts
only whole parts. In six pairs of simultaneous runs, the old script gave 4.8 to 6.8%, and the new one 4.7 to 4.8%. The product is unchanged.

## Shaka Player with HLS

It requested the URL `undefined`, and the gateway was the first suspect. It does the same directly from the source, while
the playlist has only two segments. With four it plays.

## Wrong bandwidths

With shaka-packager's low-latency MPD, `fogrelay up` declared 330 and 308 kbit/s for videos of 500 and 1,500 kbit/s, in that
order. The origin raised its rate alarm and still published both. It now [measures a segment](cmaf-object-identity.md#the-ladder).
