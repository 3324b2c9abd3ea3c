# Match day was invalid on sockets in real time.

Status: fixed. Area: Tests.

**Found by** testers, in three of three runs of `match-day.toml` at `--scale 0.5`. The harness was 15 to 41 ms late at p99, and a run once carried 167 of 2,000 viewers.

**Cause.** The keyframe hold made a player 18% more expensive, and released all players' chunks in one burst. The default thread count still gave each thread 167 players, while half of the cores were idle.

**Fix.** The default uses more threads, and a held chunk is decrypted when it is verified. Where cores are too few, players share signature checks, and the report says so.
[sockets-cpu.md](../sockets-cpu.md) has the measurements.

**Test.** `test_match_day_is_valid_on_sockets_at_the_full_load_per_thread` and `HeldChunkTest`.
