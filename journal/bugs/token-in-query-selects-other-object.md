# With a token appended to `5.m4s?part=2`, the gateway returned the whole segment.

Status: fixed. Area: CMAF.

**Found by** a tester.

**Cause.** After a miss, the gateway dropped the whole query.

**Fix.** The store records which parameter names the source's own URLs have. The gateway drops only the others. Choosing the stored name with the most
matching parameters was rejected: a part that the store lacks would still match its segment.
The first version kept one set of names for all paths. A tester showed that `?token=` on playlists then hid every segment from a viewer with its own `token`, so the names are now kept by path.

**Tests.** `GatewayTest.ViewersTokenIsIgnoredButTheSourcesParameterIsNot`.
