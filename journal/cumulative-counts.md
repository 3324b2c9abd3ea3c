# Chunk counts are totals, and `sessions` merges them

## Problem

A player sent its home edge the chunks played and skipped since its last update. After an unanswered update it could not know whether
the update or the reply was lost. Repeating the counts at another edge, or at a restarted one, is right in the first case and doubles
them in the second. [Two expected failures](bugs/counts-lost-with-home-edge.md) showed one case each.

## Options

| Option | Verdict |
|---|---|
| Edges tell each other what they have counted | Not built. The edge that knows is the one that is unreachable |
| Only totals; an edge takes the first that it sees as its base | Not built. The skips that made a player move would reach no metric, and the skip alert and the overload detector need exactly those |
| A record has its player's totals, and starts again at each discontinuity | Not built. A waiting player reports to four edges in turn, so each update would be a row |
| **A record has the totals at its end, and their increase. `sessions` sorts a player's records by totals, and subtracts** | Chosen |

An update has the totals, and the part of them that no edge has answered and no other edge was sent. That part feeds the metrics,
which therefore stay approximate: they lack an outage's chunks if the updates were lost, and double a few if the edge restarts.
The records use it only for their first update. `PlaybackCountSender` and `PlaybackCountReceiver`, one of each per connection, are gone.

The merge also returns the chunks of the minute that an edge's crash loses, at no cost. A row that gains skips in this way says so.

## What failed

`FinalCountTest` counted 92 of 95 chunks. An edge did not read the counts of an update that it refused because the match had ended,
and the player then moved on to the next edge. The old code kept a backlog for each edge for this. Now a refusal counts them too, so
every reply is an acknowledgement.

## Size

The totals make a record 56 bytes instead of 40, in files named `.v2`; `.v1` files are read as they are, and are not merged. A full
site of 40,000 players writes 2.24 MB per minute, or 22.6 GB in the default 7 days. The default limit was 1 GB, which was 10 hours, and
is now 30 GB. Deriving it from `egress_mbps` was considered. But fog nodes carry most of a site's viewers, so the edge's bandwidth does
not determine their number, and a limit uses no disk by itself.
