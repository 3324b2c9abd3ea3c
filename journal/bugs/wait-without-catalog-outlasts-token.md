# A viewer who waits while no edge has a catalog is denied once its token expires

Status: open. Area: Access.

**Found by** a model tester. The edges restarted while all origins were down, and a new viewer waited beyond its token's expiry.
When the origins returned, it was denied.

**Cause.** An edge gave access only to the stream of a track, and only the catalog names that stream.

**Fix, for known streams.** Without a catalog, an edge gives access and a queue lease for the first stream, whose name it has saved,
and for each stream that has had an `end-match`.

**Still open** for a further stream in its first match, and for the first stream if the edges have lost their disks too. The edge cannot
tell those names from that of a later match, which needs a token that is valid then. It would have to save all names of the catalog.

**Tests.** `ViewerAccessTest.WaitWithoutACatalogOutlastsTheTokenAndARestartButNotTheMatch`, and
`OpenBugWaitWithoutACatalogForASecondStreamOutlastsTheToken`, which is expected to fail.
