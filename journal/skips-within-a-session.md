# Unlogged and false skips within one session

## Problem

The default mix of random schedules shows a wrong answer at a start, a switch or a failover about once in 1,000 seeds, so a search by seed
finds a cause every CPU hour. About 470 severe schedules with `--features ladder,rendition_outage` found none.

A denser generator was no better for each schedule, but cheaper: at most 20 players and 12 fog nodes, and three to five faults of origins, edges, renditions and
lines within 15 s.

## Causes

| Seed | Rule | Trace | Fix |
|---|---|---|---|
| 100050503 | `skip_not_logged` | The player declined an old start. A second edge then announced a later admission with its own latest keyframe, and the player omitted the first keyframe interval after its admission | `EdgeStatus::previous_start_sequence` says how far back the edge knows that there is no keyframe. It replaces two guesses: that a reply to an earlier update, or an announcement, cannot be trusted |
| None | The same | Found by reading: an edge that lacked a chunk could name the second keyframe as the first | `ChunkStore` remembers its newest missing chunk, and names no keyframe beyond it as the first |
| 13000221 | `skip_before_deadline` | [An edge's clock was 400 ms ahead](bugs/one-way-delay-advances-edge-clock.md) | The status has the clock's uncertainty |
| 100061991 | `skip_not_logged` | Over TCP with 30% loss, a new epoch's chunks played 3 s old, before any reply had brought that epoch's clock. The player dated them by their arrival, and reported no `gap` | The rule for gaps dates the highest verified chunk with the present clock, less its error |
| 100062563 | `chunk_lost` | The leader was dead. A standby that lacked six chunks of its peer counted as current, because in-flight chunks are tolerated while a peer has a leader | Without the leader's chain end, a reader is served only if no peer has further chunks |
| Dense generator | `skip_overlaps_other_rendition` | A rendition stopped with a keyframe. The next leader published the same moment in another rendition, and the edge compared switch points only within an epoch | The successor of a stopped track is compared across epochs |

**A wrong guess.** We first blamed `chunk_lost` on the audit, which ignores the age of an origin's chain end, whereas `fetch` waits for a newer one.
That is true of this seed. But `CopyWaitsForAChunkThatOnlyTheOtherStandbyHas` then showed the real reader returning a copy without the last published
chunk, so the product changed and the audit did not.
