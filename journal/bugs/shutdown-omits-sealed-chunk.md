# On a slow disk, a lone origin's clean shutdown can lose its last sealed chunks.

Status: fixed. Area: Origin.

**Found by** a model tester of [the shutdown's fix](shutdown-loses-late-input.md): with syncs of 20 to 60 ms, `fetch` lacked the last 7 frames of some tracks after 4 of 80 shutdowns.

**Cause.** The shutdown waited only for the late input, which has its own writes and can overtake live chunks. A reader reaches late input through those chunks.

**Fix.** It waits for every chunk of the log.

**Test.** `ManyTracksShutdownTest.StoresEverySealedChunkOnASlowDisk`.
