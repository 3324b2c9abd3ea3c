# A lone origin with a file input ignored `switch-encoder` after a restart.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. The preferred encoder stayed the backup.

**Cause.** The stored controls were applied once, before the ingest had started.

**Fix.** The origin passes the current preference to the ingest every 100 ms.

**Test.** `test_restarted_origin_with_a_file_input_keeps_its_preferred_encoder`.
