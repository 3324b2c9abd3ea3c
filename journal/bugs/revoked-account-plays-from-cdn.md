# A revoked account's CMAF player continued from the CDN.

Status: fixed. Area: Access.

**Found by** a tester who followed the manual, in the loaders, in the project's page and with `play --listen`.

**Cause.** The gateway passes every request that it cannot answer to the CDN, whatever the reason.

**Fix.** While a server's latest denial is `revoked account` or `too many streams`, the gateway answers 403. The loaders and the library use the
same class. Other denials still use the CDN, because an expired token or a wrong clock must not stop a paying viewer.

**Tests.** `test_revoked_account_gets_nothing_from_the_cdn`, for the native gateway and for a loader.
