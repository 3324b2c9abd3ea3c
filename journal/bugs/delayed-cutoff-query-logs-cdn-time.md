# A player logs skips for its time on the CDN, or after a denial

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_logged_without_session` in 3 of 363 new schedules (200000071, 200000175, 200000361), and
`delivered_chunk_skipped` in 200000091.

**Cause.** After a denial or an exit from the rollout, the player asks an edge which chunk had expired at that moment, and names the moment
by its age. The edge subtracts that age from the query's arrival. A query that had waited 0.4 to 5 s in a browser's handshake or in a paused
edge's socket therefore named chunks from after the session.

**Fix.** The query's nonce includes its age, which exceeds the true one by a round trip and a margin. The player accepts only a reply that
arrives before the true age has reached that value, so no reply can name a later chunk. A late reply raises the margin. **Cost:** the log
omits the chunks that became due in the last half round trip and margin. A first version accepted any round trip below the playout deadline,
and 200000091 still failed. A denial now also plays the verified chunks that are overdue behind a missing one, as the other ends of a
session do.

**Test.** `PlaybackLogTest.CutoffNeedsTheNonceAndNamesItsTime`.
