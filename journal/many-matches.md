# Many matches in one cluster

## Problem

A Saturday has ten matches at once, and a cluster took 16 tracks in 8 streams. Three messages listed every track, and each had to fit in one datagram.

| Message | With 160 tracks | Now |
|---|---|---|
| The signed catalog, in a status | 3.5 KB | Pages of 600 bytes precede the status, which has the last part. A small catalog is unchanged on the wire |
| `FeedStatus`, three times a second to each fog node | 3.5 KB, or a fifth of a full site's edge | Above 16 tracks: the renditions of the fed streams, and 12 others in turn. A node knows all after 5 s |
| `OriginStatus::track_ids` | Up to 320 ids | The polled track, and 30 others in turn |

We considered one signed catalog for each stream, so that a viewer gets only its own. But the page's menu needs all names, and every rule that compares catalog versions would need a
version for each stream. The pages cost 3.5 KB for each viewer and change of the catalog, at the limit.

A track that statuses list in turn has an old position. A node that took its feed would have asked for seconds of backlog, so it starts such a feed at the live chunk.

## Sharing the fog nodes

The scheduler already preferred nodes that have the stream. With ten matches, a Zipf audience of 28 and 60 nodes, a node took 4.5 feeds. The least is 3.3, because each match needs 20 nodes,
and a node without the preference would approach 10. A real pool has thousands of nodes for each match.

## Changing the match

The page reloaded, which took 1.25 s. Now the module replaces its player and keeps its WebRTC connections, and the new player takes over the account's admission as after a restart.
We did not move one session between streams: its lease, keys, receipts and playback log all belong to one match, and a new session costs one handshake.

Eighteen changes in Chromium on a busy machine took 72 to 1,035 ms to the first frame, with a median of 590. The target of 500 is missed. Six took under 270 ms, and we suppose that the others waited for a keyframe.
[They did](first-picture.md#a-change-of-match).

## What still grows

Each edge receives every track. With 300 edges and 40 tracks of 2 Mbps, the leader sends 24 Gbps. That was not run. The polls for each track
are [now fewer](polls-with-many-tracks.md).

## Three origins

The first test of 160 tracks had a lone origin. Three published nothing, without any fault and with only 42 Mbps of input: each main thread
was saturated, and each leader resigned within a second. 50 tracks took 30% of a core.

| Cost | Share of the thread | Change |
|---|---|---|
| `advance_state` visits every track, and ran after each status, record and chunk of a peer, of which there are some for each track | 64% | These three handlers set a timeout, so a batch of datagrams shares one call: 9% |
| `list_track_ids` searched the configured tracks for each track, in each status | 14% | A bit set: 7% |

Each origin then took 65% of a core with UDP input, and 26 viewers had no skip when the leader was killed, paused or isolated. The changes were
not measured apart. The remaining load shrinks as batches grow, so the thread's share overstates it, but we did not measure the margin. Six of
80 new random schedules, from seed 100600000, failed both before and after, with the same rules.
