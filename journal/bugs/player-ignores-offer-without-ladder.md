# A player that had never seen two live renditions ignored every switch, and stayed on a stopped one.

Status: fixed. Area: Delivery.

**Found by** a model tester (delivery 7, `player_stranded_on_stopped_rendition.py`: 12 of 12 viewers played nothing) and
by the simulator (cause 1, seeds 9600902 and 9607765).

**Cause.** `RenditionSwitcher` discarded offers until a catalog had listed its track together with another. Reading the
code showed a second way: `EdgeClient` ignored an admission to a track that the catalog omits, and waited for a catalog
that would list it. The edge repeated that admission for as long as the track was stopped.

**Fix.** An offer is itself the proof of a ladder, and stopped renditions count as part of it, so such a player also
logs its `rendition` events. A reply carries the current catalog, so an admission in a reply is accepted whatever that
lists. Chunks are labelled with their subscription's track even if no catalog has named it.

**Tests.** `StrandedViewerTest.LeavesTheOnlyRenditionThatItHasSeenListed` and
`LeavesARenditionThatStopsDuringItsAdmission`. The script and both seeds pass.
