# A restarted edge moved viewers off a running rendition, and they logged no skips for the outage.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_not_logged` in schedule 14001798, with 5 of 5 seeds. 93ab6606 fails with none, so this was a
regression.

**Cause.** A restarted edge waits 300 ms for the first chunks of all renditions. It treated a later rendition as stopped, although
the catalog listed it, and offered another one with a gap. Players used to ignore that offer, because it ended before their position.
Since 460a7850 it ends at their position, so they took it and omitted the chunks in between.

**Fix.** An offer has a gap only if the catalog has ceased to list the track.

**Cost.** These viewers wait for their own rendition's first chunk, as they did in 93ab6606. After an outage of 4 s, a model tester
delayed that chunk by 1, 3 and 8 s. The viewers stalled for 5.7, 7.1 and 12.3 s, instead of 4.5 to 5.0 s.

**Wrong guess.** Five schedules with the same message suggested one recent regression. They have five causes.

**Tests.** `StrandedViewerTest.RestartedEdgeWaitsForTheFirstChunkOfAListedRendition`, and `scenarios/random/random-14001798.toml`.
