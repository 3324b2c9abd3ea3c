# A media playlist lost its last segment again at a change from the CDN to the store.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. No player was seen to stall.

**Cause.** The gateway knew a client's version only from a blocking reload.

**Fix.** `CdnProxy` remembers the version of each forwarded playlist for 15 s, and the CDN answers until the store has reached it. The library sees no
response of the CDN, so there it can still happen.

**Test.** `test_playlist_from_the_store_is_not_older_than_the_cdns`.
