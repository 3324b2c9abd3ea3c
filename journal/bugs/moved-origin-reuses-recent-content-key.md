# A lone origin that moves within minutes of its last start can reuse a content key of the previous match.

Status: fixed. Area: Access.

**Found by** a model tester, as a lead from [returning-origin-reuses-content-keys](returning-origin-reuses-content-keys.md). A unit
test confirms it: two starts without state, 60 s apart and in different matches, take the same key id. All edges must have
restarted too, because they report the id. Only a modified player that has kept the key, and gets the later ciphertext, can use it.

**Cause.** An origin without state takes its id from the clock, which adds one every 75 s. Each start and each end or start of a match
adds two, so the ids are ahead of the clock for up to 200 s per event after a start.

**Attempt.** One id every 2 s would shorten that to 4 s per event. After a rotation of the keys, however, ids are taken modulo 2²².
With `move_key_id`, the clock's id then wrapped 38 times in ten years instead of once, so a move could repeat the ids of earlier months. The
match serial as a further term was not built: a moved origin learns it from other servers, possibly after its first chunk.

**Fix in 0.4.0.** Each key starts a span of the [stream index](../stream-index.md), which edges store and return to the origin. The earlier test gave the
sealer no witness at all, which now needs the loss of every edge's disk too.

**Test.** `LostIndexTest.LoneOriginWithoutDiskUsesNoKeyThatARestartedEdgeHasIndexed`.
