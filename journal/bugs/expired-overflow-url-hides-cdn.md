# In an outage, clients were redirected to an expired or failing URL, and never to the next.

Status: fixed. Area: Page and packager.

**Found by** a tester, on 0.4.0. After 5 to 10 minutes without an edge, `play`, the library and the Node.js service still redirected to the signed URL.

**Cause.** They used only the first URL, and the signed one stayed first.

**Fix.** While no edge answers, a signed URL goes last. Dropping it at its expiry would need the device's clock, and a client that is redirected just
before the expiry would stop at it. If there are several URLs, `play` and the service request them in turn, for at most 1 s each, and redirect to
the first that works. The library has no TLS, so it gives the next URL to a media player that opens the entry point again within 10 s.

**Cost.** One more playlist request for each redirect.

**Test.** `CdnOfferTest.SignedUrlGoesFirstOnlyWhileAnEdgeCanRenewIt` and `test_failing_playlist_url_gives_way_to_the_backup`.
