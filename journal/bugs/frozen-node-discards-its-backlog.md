# If all fog nodes stalled for 1 s, nearly all viewers skipped that second.

Status: fixed. Area: Fog nodes.

**Found by** `fog-stall` of `tools/measure_match_day.py`: 98% of the viewers skipped, although the same stall of the edges, which delays the same stripes, often cost 2 to 3%.

**Cause.** After a freeze of 1 s or more, a node discarded the stripes in its socket, on the guess that the edges had replaced them. They can do that for one node, but not for all.

**Fix.** It discards them only after a freeze beyond its backlog limit of 1.4 s. [A third of the viewers](../stalls-of-a-second.md) still skip a few chunks.

**Test.** `SendsTheStripesThatQueuedDuringAFreezeOfASecond`.
