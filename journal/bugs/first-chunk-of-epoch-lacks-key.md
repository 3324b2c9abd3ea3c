# A player skipped the delivered first chunks of an epoch, because it lacked their content key.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `delivered_chunk_skipped` in 5 of 2,000 schedules, such as 9800061.

**Cause.** After an origin's restart, the key id may advance by more than one. The player asked for the key only once it
had the chunk, and on a long, lossy path the answer missed the deadline.

**Fix.** An edge sends a status with the keys before the direct stripes of an epoch's first chunk. That costs one status
per epoch for each player with direct stripes. A player that loses it, or has only fog nodes, still asks.

**Test.** `ContentKeyTest.EdgeSendsTheKeyOfANewEpochWithItsDirectStripes`.
