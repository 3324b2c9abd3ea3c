# A player that waited to rejoin dropped the newest stripes of its ended session, and skipped chunks that an edge had delivered.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `delivered_chunk_skipped` in schedule 13000223, after a suspension of 18 s with 30% loss.

**Cause.** A player whose lease has ended buffers the stripes that still arrive, and processes them at its readmission. The buffer
accepted only the first 1,024. Two edges sent about 1,250 in 1.7 s, so the player dropped those of the chunks that were still due.

**Fix.** A full buffer drops its oldest stripe, and holds 2,048. That costs up to 2.9 MB instead of 1.4 MB while a player waits.

**Test.** `InterruptionTest.ReadmittedPlayerPlaysTheNewestStripesOfItsEndedSession`.
