# Unlogged and false skips within one session

## Problem

The default mix of random schedules shows a wrong answer at a start, a switch or a failover about once in 1,000 seeds, so a search by seed
finds a cause every CPU hour. About 470 severe schedules with `--features ladder,rendition_outage` found none.

A denser generator had 7 such failures in about 3,800 schedules, each of which takes about 2 s: at most 28 players and 12 fog nodes, and three to six faults
of origins, edges, renditions and lines within 15 s. It is not in the repository.

## Causes

| Seed | Rule | Trace | Fix |
|---|---|---|---|
| 100050503 | `skip_not_logged` | The player declined an old start. A second edge then announced a later admission with its own latest keyframe, and the player omitted the first keyframe interval after its admission | `EdgeStatus::previous_start_sequence` says how far back the edge knows that there is no keyframe. It replaces two guesses: that a reply to an earlier update, or an announcement, cannot be trusted |
| None | The same | Found by reading: an edge that lacked a chunk could name the second keyframe as the first | `ChunkStore` remembers its newest missing chunk, and names no keyframe beyond it as the first |
| 13000221 | `skip_before_deadline` | [An edge's clock was 400 ms ahead](bugs/one-way-delay-advances-edge-clock.md) | The status has the clock's uncertainty |
| 100061991 | `skip_not_logged` | Over TCP with 30% loss, a new epoch's chunks played 3 s old, before any reply had brought that epoch's clock. The player dated them by their arrival, and reported no `gap` | The rule for gaps dates the highest verified chunk with the present clock, less its error |
| 100062563 | `chunk_lost` | The leader was dead. A standby that lacked six chunks of its peer counted as current, because in-flight chunks are tolerated while a peer has a leader | Without the leader's chain end, a reader is served only if no peer has further chunks |
| Dense generator | `skip_overlaps_other_rendition` | A rendition stopped with a keyframe. The next leader published the same moment in another rendition, and the edge compared switch points only within an epoch | The successor of a stopped track is compared across epochs |
| Dense generator | `skip_not_logged` | A player had declined its start and lost contact, and its rendition stopped. It took an offer before any edge had named a start, and so logged none of that rendition's last chunks | A switch starts the keyframe search, as the end of a match does |

**A wrong guess.** We first blamed `chunk_lost` on the audit, which ignores the age of an origin's chain end, whereas `fetch` waits for a newer one.
That is true of this seed. But `CopyWaitsForAChunkThatOnlyTheOtherStandbyHas` then showed the real reader returning a copy without the last published
chunk, so the product changed and the audit did not.

## No skip on the strength of a measured round trip

The promise allows a skip one RTT early, and three rules used half of the measured RTT so that the next chunk would play by its deadline.
But a measurement is only an upper bound. In 100063570 an edge with a fifth of its CPU time inflated every sample, and two skips came 10 and 14 ms
early on a path of 9 ms. In a dense schedule, a player joined during a delay spike of 0.8 s, and skipped 218 ms early just after it.

| Option | Verdict |
|---|---|
| The minimum RTT of the whole session | A player that joins during the fault has no other sample. Not built |
| Let the checker count a spike that has just ended | A request could have been answered, so the violation is real |
| No credit: a skip waits for an upper bound on the deadline (chosen) | The chunk after a skip can be late by half the RTT. [An earlier measurement](deadline-guard.md) put that at 1.1 points of the on-time share in severe schedules |

The wait at a switch made `TcpBehindADeepQueueSettlesOnALowerRendition` fail, at one of 24 phases of its fault. The old track's missing chunks counted as
a backlog for 450 ms more. Freeing only the request window, or also stopping their repairs, did not help. They now count nowhere from the time at which
they used to be skipped.

One run of each stress scenario gave these on-time shares, before and after the change of the three rules: `browser-homes` 95.15 and 95.15%, `distant-overload` 99.42 and 99.58%,
`isolated-overload` 97.02 and 94.16%, `lone-slow-edge` 78.84 and 78.78%, `one-skipping-viewer` 99.64% twice.

## A switch that releases nothing

Three of about 2,600 dense schedules, and the earlier 15002382, had an error of the checker. The player left a stopped track with a `gap`, and the viewer exited
before the new track's first chunk. The checker expected that track from the end of the old one, although it accepts the omission if the viewer stays.
It now expects it as after a join at the time of the switch.
