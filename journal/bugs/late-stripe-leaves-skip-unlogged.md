# A player never logged the skip of a chunk whose 20th stripe arrived after its deadline, if no edge had named it.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_not_logged` in `random-812269`, for chunk 284 of player 36.

**Cause.** Both edges were killed before they named the chunk. The player had 19 stripes from fog nodes at the deadline, and
`ChunkAssembler` skipped the chunk. `PlaybackLog` reported a gap and deferred the skip, because unverified stripes do not prove that a
chunk is in the match. The 20th stripe arrived 77 ms later and would have proved it, but the other 19 had been discarded. No edge
returned, so the skip was never logged. The checker's record was right.

**Fix.** `ChunkAssembler` keeps the stripes of up to 48 skipped chunks beyond `StreamInfo::get_match_sequence`. It verifies one when a
late stripe completes it, and the log then emits the skip. The stripes are freed once that sequence number passes the chunk.

**Cost.** The memory of those chunks while no edge names them, and at most one signature check for each. If that check fails, the skip
stays deferred until an edge or the index names the chunk.

**Test.** `DeliveredStripesTest`: `LateTwentiethStripeLogsTheSkipOfAChunkThatNoEdgeHasNamed` and
`LateCorruptStripeLogsNoSkipOfAChunkThatNoEdgeHasNamed`.
