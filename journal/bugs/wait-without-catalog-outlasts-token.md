# A viewer who waits while no edge has a catalog is denied once its token expires

Status: a stated limit. Area: Access.

**Found by** a model tester. The edges restarted while all origins were down, and a new viewer waited beyond its token's expiry.
When the origins returned, it was denied.

**Cause.** An edge gave access only to the stream of a track, and only the catalog names that stream.

**Fix, for known streams.** An edge saves the names of its catalog's streams. Without a catalog, it gives access and a queue lease for
those, and for each stream that has had an `end-match`. A first version saved only the default stream.

**Still open** if all edges have lost their disks too. Such an edge cannot tell the requested name from that of a
later match, which needs a token that is valid then (`WaitWithoutACatalogGivesNoAccessToALaterStreamName`). It must treat both alike, and refuses both.

**Tests.** `ViewerAccessTest.WaitWithoutACatalogOutlastsTheTokenAndARestartButNotTheMatch`, `WaitWithoutACatalogForASecondStreamOutlastsTheToken`,
and `WaitWithoutACatalogAtEdgesWithEmptyDisksNeedsAValidToken`.
