# Long playlists, signed URIs and whole segments

## A viewer's first documents

One budget of 6 kB/s repeated all documents in turn. With four playlists of 450 kB, a new viewer waited 34 to 40 s, also for the initialization segments.

| Option | Result |
|---|---|
| Exempt documents of up to 8 KiB from the budget | Chosen. It does not help the playlists |
| Scale the budget | LZ77 needs about 20 bytes for each dated segment, so two playlists of four hours would take over 1 Mbit/s (estimated) |
| Subtract from each number the one in the last line of the same form, before LZ77 | Chosen. A playlist of four hours takes under 4 kB, and the viewer had all documents after 0.5 s |

Release 0.4.0 cannot decode that form. Its record has another object id, so such a player ignores it, and the plain form is still repeated, at 3 kB/s.
Those players now wait up to twice as long for a playlist of over 8 KiB. A playlist whose URIs are random stays large, and is limited by the budget.

## The origin's CPU time

Six Low-Latency playlists of 1.8 MB saturated a core, and half of the parts were lost. The encoder hashed 128 bytes at every offset of both versions.
It now indexes at most 16,384 long keys, and short keys only in the last 32 KiB. That origin uses 0.41 to 0.43 cores, and loses no part.

## URIs that are signed anew

A client that is behind requests a segment by the newest playlist's URI, which the track never carried. Copy records for each new name were rejected: a store counts
their bytes against its limit, 15 times for a window of 30 s. Ignoring the query was rejected, because `?part=2` names another object. The origin knows that the same
sequence number and part index name the same object, so it sends the new name's id in a padding record of 19 bytes, which release 0.4.0 ignores.

## Whole segments

A burst of 0.6 s at each segment start made a viewer skip 7 to 9% of 4 Mbps on a line of 6 Mbps.

| Option | Skipped chunks in runs of 60 s |
|---|---|
| No burst, at the declared rate (chosen) | 0, 0.3, 0.6, 0.9 and 1.3% |
| No burst, and spread over 95% of the segment | 0, 0.1 and 0.4% |
| The same bytes as chunked DASH | 0.9% |

In the four runs that listed them, all skips were in the first 3 s after the join, so the pacer does not cause the rest. Spreading would delay each playlist by nearly a segment even
with a generous declared rate. Without the burst, a segment's last byte is up to 0.6 s later than before.
