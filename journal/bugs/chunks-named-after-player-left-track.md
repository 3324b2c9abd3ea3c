# A player gives only a gap notice for chunks that edges name after it has left their track.

Status: open. Area: Ingest and players.

**Found by** the simulator: `skip_not_logged` in 2 of 2,000 schedules.

**Cause.** In 9801895 an origin fails just before a rendition stops, and no edge has named its last six chunks when the
viewer switches. In 9801313 a browser crosses a short epoch through fog nodes, and ends before it reaches an edge again.

**Fix.** None was attempted. The first needs statuses for a track that the player has left.

**Test.** `scenarios/known-bugs/random-9801895.toml` is expected to fail.
