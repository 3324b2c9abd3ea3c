# The report of a match

## Problem

After a match an operator had session records for one account at a time, and the dashboard's worst values. Nothing gave the bitrate, the waits or the
sources by ISP, site or kind of client, and no metric had a label for the stream or the client.

## Where the figures come from

| Option | Why not, or why |
|---|---|
| Sum the session records | 40,000 per edge and minute, without an address or a wait, and a minute hides an outage of 9 s |
| Let the dashboard store labelled metrics | 300 sites times ISPs and clients in each poll, and nothing while it is down |
| Edges sum their players' updates, and log the totals every 10 s | Chosen. The hook of the session records supplies them, so the role has no new state |

The same meter gives the labelled metrics. They are new names, because labels on `edge_players_admitted` would change each query that does not sum them.
ISPs are no label: they would multiply the series by 64. All totals are sums, including the two histograms, so edges, groups and periods merge without error.

An edge cannot tell a browser on WebSocket from a native player on TCP. They are one kind, `tcp`, and not a guess. The CDN's share is the waiting time with an overflow URL, because no server sees the CDN's requests.

**Wrong guess.** A player's group was fixed at its first update. One that waited before the catalog had named its stream then stayed in the stream
with the empty name, and was missing from the report.

## Dating an outage

A pause of the origin for 9 s was an incident of 5.1 s, because it began when the edges gave up the origin. The edges know the age of the viewers' newest
chunk, so the problem now carries that age, and the incident starts that much earlier.

**Wrong guess.** Only the first poll of an incident set its start. With fog nodes no viewer counted as stalled by then, and the pause was still 6 s long.
The first poll that knows the age now corrects the start. The pause is then an incident of 8.7 s with all 6 viewers. It starts 1.3 s late, because the poll waits for the paused origin.
