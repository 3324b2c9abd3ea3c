# A player that reaches no edge after an origin's restart skips the chunks that fog nodes deliver.

Status: open. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in 4 of 1,500 schedules.

**Cause.** A new epoch advances the key id by two, past the key that players hold in advance. Only edges supply keys. The player
verifies the chunks, asks every edge, and logs the skips.

**Attempt.** With an origin that continues the key of its log, the schedule's 21 such skips vanished, but three tests of keys
failed, among them `ContentKeyTest.RestartedOriginUsesNoKeyOfItsLog`. We reverted it, because these skips are logged and a leaked
match is worse. A new origin does not know whether a match has ended since the last chunk. If it used the next key, viewers of
that match could [decrypt the next one](content-key-decrypts-next-match.md). A fix needs the match of each key in the replicated log.

**Test.** `scenarios/known-bugs/random-10000910.toml` is expected to fail.
