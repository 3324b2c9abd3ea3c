# With a token appended to `5.m4s?part=2`, the gateway returned the whole segment.

Status: fixed. Area: CMAF.

**Found by** a tester.

**Cause.** After a miss, the gateway dropped the whole query.

**Fix.** The store records which parameter names the source's own URLs have. The gateway drops only the others. Choosing the stored name with the most
matching parameters was rejected: a part that the store lacks would still match its segment.

**Tests.** `GatewayTest.ViewersTokenIsIgnoredButTheSourcesParameterIsNot`.
