# An edge without a catalog did not adopt the lease of a token that lists streams

Status: fixed. Area: Access.

A model tester suspected it from the code. A track had no stream until the catalog arrived, and only a token for all streams opened
it. A restarted edge thus held no bandwidth for such a viewer until then.

A track without a stream and without chunks now accepts any lease, since the edge has nothing of it to disclose. The
[access check](expired-token-plays-next-match-from-fog.md) applies from its first chunk on. There is no cost.

`ViewerAccessTest.EdgeWithoutACatalogAdoptsTheLeaseOfARestrictedViewer` shows it.
