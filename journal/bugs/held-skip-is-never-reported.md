# A player gives only a gap notice for a chunk that fog nodes delivered in part just before its last edge died.

Status: open. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in schedule 812269.

**Cause.** The assembler skips the chunk, but `Timeline` holds the skip until an edge confirms that the chunk belongs to the
match. No edge answers again.

**Fix.** None was attempted.

**Test.** `scenarios/known-bugs/random-812269.toml` is expected to fail.
