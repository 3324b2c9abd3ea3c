# The identity of a CMAF object

The [first tests under faults](tests-of-0.4.0.md) found four wrong answers with one cause: a name was taken for an identity.
A packager that restarts serves other bytes under the same names, and a manifest that is not refreshed keeps its name too.

| Wrong answer | The missing fact | Rejected |
|---|---|---|
| A retry joined an old prefix to a new suffix | The origin keeps the segment in progress, and compares each retry from its first byte. Each record has the CRC-32 of the bytes before it, so a store joins only records of one version. A response ends with an error when its object's version changes | `ETag` and `If-Range`: a growing object has no stable tag, and many servers send none. One hash at the object's end: a low-latency player has decoded the splice by then |
| A changed initialization segment was never fetched | It is requested each second and at each segment start | Only after an error: a packager behind a proxy restarts without one |
| After a restart of origin and packager, the previous run was served | An MPD's `availabilityStartTime` travels in the source description. HLS has no such id, so the store takes a lower playlist version or differing bytes after a gap as the evidence. A new leader omits published bytes only if its own input has common bytes with the log | A reset at each start of a lone origin: it would discard 30 s of correct objects at every viewer, and split the output of `fetch` |
| The last good manifest was served without limit | Each document expires 3 s after its next reload is due, and the track then withdraws it | A timeout in the store: repetitions keep a document fresh there, and only the origin knows that its reload failed |

The checksum costs 4 bytes in each record, an estimated 0.1% at 4 Mbps. The chunker can divide a record, because a CRC
continues from any prefix. The same evidence also serves a viewer that misses a reset record in a skip.

What remains is the time before the evidence. For one sample of 2 s after such a restart, the gateway still served the
previous initialization segment and manifest. [cmaf-source-evidence](cmaf-source-evidence.md) continues from there.

## Media that stays on the CDN

One period on another host, or one subtitle file without a template, made the origin refuse the whole MPD. Such
representations are now omitted. A track without video would look stalled and offer no point at which to join, so the origin
starts an empty segment every 2 s during such a period, and for each such HLS segment.

## Status with long segments

The pacer sends 0.6 s at once and is then silent for part of each segment. The peak alarm counted that burst, and the rate of
one second rounded to zero. The alarm now allows the burst, and the reported rate is the mean over a segment. With FFmpeg's
segments of 6 s, the false problems fell from 76 and 13 of 80 samples to none.

## The ladder

`fogrelay up` now downloads one segment of each video. If the sizes contradict the bandwidths, it orders the tracks by size,
and sets `input_program`. That key counted videos by bandwidth, which is the value in doubt and can change during a stream.
It now counts them in the manifest's order.
