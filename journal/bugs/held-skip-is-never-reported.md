# A player gives only a gap notice for a chunk that fog nodes delivered in part just before its last edge died.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in schedule 812269.

**Cause.** The assembler skips the chunk, but `Timeline` holds the skip until an edge confirms that the chunk belongs to the
match. No edge answers again.

**Fix.** The hold ends after 5 s. That alone logged the break for a player that reaches only fog nodes, so the
hold continues if the player has verified a chunk with a later match's key.

**Test.** `scenarios/random/random-812269.toml`.
