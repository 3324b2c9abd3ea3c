# An object is complete, and of this run, only on evidence

## Problem

The origin requested an object before the packager had written it, and took the first status 200 as final. With FFmpeg behind a plain
web server, 0 of 16 segments were right after a restart. With shaka-packager in low-latency mode behind nginx, every segment was truncated.
A cache with the early 404s failed a quarter of the segments for other clients. Each representation also had a single download, so one
missing segment held its successors. On the old code, the unit tests that came with this design fail for 21 of their kinds of fault.

## When is an object complete?

| Evidence | Applies to | Cost |
|---|---|---|
| A manifest listed it before the request | HLS, and a `SegmentTimeline` | None. A hinted part is no longer requested, which adds one round trip to the source |
| The server ended a chunked response of this run | Low-latency origins, and uploads | None |
| A later segment existed before the request | Files with a `Content-Length` | The end waits for the next segment. The bytes do not: the origin polls the file's suffix |
| The period has ended 2 s ago | Its last segment, which has no successor | This remains an assumption |

Rejected: a size that stays equal for some time, because the packager of the find pauses for 2 s. `publishTime`, because a packager rewrites
its MPD for each representation, and one that lags states a later time than its media. The durations in the boxes, because a `$Number$` segment may differ
from its nominal duration by half.

For whole files, a client 0.3 s behind the live edge now waits 1.7 s for the end of a segment of 2 s. The pacer needed most of that time before.
The end record overtakes the other objects' bytes in the pacer, or it would wait for the next video segment too.

## Which run is it of?

`ProvenanceCheck` takes the first of these that applies:

1. `Last-Modified` is before that of the initialization segment, or well before that of the previous segment: an old file. All three are of the server's
   clock. `availabilityStartTime` is of the packager's, and would also refuse every simulated live source with prepared files.
   This rule ends for files that were [written much faster than real time](bugs/newer-initialization-blocks-all-segments.md).
2. The name was absent, its bytes have changed or grown, its time is new, or its response lasted half a segment: this run.
3. It has the bytes that an earlier run had under that name, or was complete before its time: it is held. After a restart on a server without
   `Last-Modified`, the origin reads each next name once ahead of its time, until the first 404.
4. Otherwise it is sent, and compared again whole before it ends.

A held file is accepted after a segment and 2 s, unless the representation has shown other bytes than before. Silent audio repeats its bytes in each run.

What no origin can know: on a server without `Last-Modified`, an origin that has not seen the restart takes old files for new ones if the packager is more than
a segment late. Players that obey the MPD get the same bytes from that server. With less lag, it may send a prefix of an old file, and then aborts the response.

## When is a request due?

At the time that the MPD states, or one chunk after the previous segment's stream has ended. The second rule keeps the delay of a packager that is ahead of
its MPD, and sends no early request to one that lags. Requests for unlisted segments have `Cache-Control: no-store`. A look-ahead for every segment was
rejected: it is the best test for old files, but leaves a 404 in the cache each time.

## When has the packager restarted?

A changed initialization segment is a restart, and each segment's first byte waits for one reload of it. That costs a round trip. The manifest may then still be the old run's,
so it is withheld until it advances or goes back. The times in `mvhd`, `tkhd` and `mdhd` do not count if they change within 3 s, or a just-in-time packager would restart each second. A slower change counts
only [after an interruption of the media](bugs/cached-timestamp-restarts-source.md).

An older manifest was a restart after 2 s, which a cache also causes. Now the origin downloads its last segment, and compares that with what it has carried. Without such a segment,
a manifest that is over four segments older is a restart at once, and any other if it still advances after a segment duration.

A new run is carried from its first segment, and an origin with uploads starts with those in its store.

## Delay and overhead

Three pairs of simultaneous runs of `tests/e2e/measure_cmaf.py`, on a machine with a load of 45 to 65 on 32 cores, show no cost on loopback. The load explains the p99 of both.

| Source | Release 0.4.0: median, p99, overhead | With this design |
|---|---|---|
| Chunked DASH | 0.05 s, 0.14 to 0.23 s, 4.5% | 0.05 s, 0.10 to 0.15 s, 4.4 to 4.7% |
| HLS parts | 0.18 to 0.19 s, 0.35 to 0.54 s, 4.7 to 4.8% | 0.18 to 0.19 s, 0.36 to 0.52 s, 4.7 to 4.8% |
