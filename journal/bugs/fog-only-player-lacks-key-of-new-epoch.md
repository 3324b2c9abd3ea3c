# A player that reaches no edge after an origin's restart skips the chunks that fog nodes deliver.

Status: fixed. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in 4 of 1,500 schedules.

**Cause.** A new epoch advances the key id by two, past the key that players hold in advance. Only edges supply keys. The player
verifies the chunks, asks every edge, and logs the skips.

In schedule 13500195, a browser is partitioned from the edges across the restart, and needs another 1.7 s to reconnect. In 13500221,
50% loss drops the eight replies that edges send in the epoch's first 2 s. With the seeds 1 to 20, these two break the rule in 5 and 4
runs before `6d572da3`, and in 7 and 0 at `c1262e24`.

**Attempt.** With an origin that continues the key of its log, the schedule's 21 such skips vanished, but three tests of keys
failed, among them `ContentKeyTest.RestartedOriginUsesNoKeyOfItsLog`. We reverted it, because these skips are logged and a leaked
match is worse. A new origin does not know whether a match has ended since the last chunk. If it used the next key, viewers of
that match could [decrypt the next one](content-key-decrypts-next-match.md). A fix needs the match of each key in the replicated log.

**Fix in 0.4.0.** The [stream index](../stream-index.md) has that match. An origin keeps the key if the span of its log's last chunk has
the current match, no newer key is known, and that chunk is less than 30 s old. An origin that has missed `end-match` during such an outage
uses the key until the edges pass the control on, as a running leader does. The index puts those chunks into the old match, so each match
still starts with a key that no earlier viewer has. After a longer outage the key advances as before, and so this skip remains possible.

Six traced schedules broke the rule for this reason, and now pass. In the four in which a partition of the player ended, the key came 0.6 to
1 s later, so faster retries could not have met the checker's six round trips.

**Tests.** `scenarios/random/random-10000910.toml`, `RestartKeyTest` and `RestartedOriginResumesOnlyTheNewestKeyOfTheSameMatch`.
