# One playback log

## Problem

A skip passed `ReleaseLog`, `Timeline` and `MatchFollower`. Each created, held or dropped skips, and only the first counted them.
After a change of account, players logged 4, 9 and 7 skips, and `sessions` showed none.

## Design

`PlaybackLog` outlives sessions and subscriptions. It counts an event where it emits it. The numbers that its position passes
without a play or a skip form an open range, whether a new epoch or a new session caused the jump. Each chunk that is known to exist
resolves a part of that range. The rest stays open, because another edge may know a later end of the epoch.

| Change | Gain by itself |
|---|---|
| Count at the output | `sessions` equals `--events` across changes of account: 336 plays and 12 skips, in one run on real processes |
| A session that continues the previous one's chunks needs no keyframe, and marks no discontinuity | No skips up to the next keyframe. That mark probably caused the frame that was omitted without an event; frames were not compared |
| After a played chunk, wait for a new epoch's first header until that chunk's own deadline | No false `gap` after a lossless failover with a pause of 2.2 s |

Waiting for that header after a skip as well was wrong: no switch is possible until the epoch is crossed.

The log still resolves ranges from the subscribed track's statuses. It therefore drops them at a switch and at the end of a match,
and still holds skips that may be in a break. A signed stream index would replace these rules, and the vote in `MatchEnd`.

## The unlogged skips of 20 schedules

These are from the traces of 0.3.0, for the first affected player of each schedule. The log removes none of these causes.

| Trace | Seeds | Required change |
|---|---|---|
| The player crosses an epoch through fog nodes, and no edge names a position before it exits | 10000842, 15000823, 15001762, 15004050, 15004611, 15008282, 15008510, 15009946 | Fog nodes must relay the signed end of the epoch |
| It switches before it knows where the old track's epoch or input ended | 14000286, 14000641, 15005501 | Boundaries of a track that it has left, and a skip event that names its track |
| It logs three chunks beyond a stopped track's end at a switch | 15009503 | Read in the code: after a declined offer, `playback_sequence` is an estimate of a future chunk, and `TrackSwitcher` uses it as the track's end. The two need separate fields |
| It emits nothing for over 20 s, hears no edge again, and omits chunks that delivered stripes had named | 15003146, 15008741 | Probably: an ended lease holds those stripes until a readmission, and they should still prove that the chunks exist |
| Without an edge, it stops skipping a new epoch's chunks over 2 s before it exits | 15004526, 15008638 | Not isolated. `ChunkAssembler::is_certain` is the suspect |
| It exits within 5 s of its last status | 15002351, 15002382, 15009477 | Not isolated |
| It waits to rejoin, and no status names a position in 34 s | 15005557 | Not isolated |

We expected an index at the edges to fix most of them. In the largest group, no edge could deliver it.
