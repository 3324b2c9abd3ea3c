# An edge that lost the catalog at a rename gave the next match's key to earlier viewers

Status: fixed. Area: Access.

**Found by** a model tester. The edges lost the origins' small packets for 0.3 s. All 28 players whose tokens omitted the new
stream played 24 to 39 of its chunks. With 20% random loss, or a complete outage, 8 renames each did not show it.

**Cause.** The catalog and the chunks travel separately, so the edge judged a chunk of the new epoch by the previous epoch's
catalog.

**Fix.** An edge sends no key of a track whose latest chunk is of a later epoch than its catalog. All releases sign a catalog
in each epoch.

**Cost.** If that packet is lost, new keys wait for the next poll, 100 ms later.

**Test.** `StreamChangeTest.EdgeWithoutTheNewCatalogDisclosesNoKey`.
