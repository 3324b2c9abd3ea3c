# A reader of the Node.js service that connected before the first answer of an edge never reached the CDN.

Status: fixed. Area: Ingest and players.

**Found by** the [table](../cdn-fallback-table.md). Outside the rollout, an app that opened the URL at once had no video until its timeout of 30 s.

**Cause.** The service sent the head of status 200 at once, about 0.5 s before it knew that the viewer waits.

**Fix.** The head waits for the first bytes, or for 2 s. Native clients also offer the public URLs after 1 s without an answer to their first join; they
took 7 s in an outage.

**Cost.** With `cdn_playlist_url`, a client whose join takes over 1 s, as over TCP, is redirected, and stays on the CDN until it opens the URL again.

**Test.** `test_failing_playlist_url_gives_way_to_the_backup` and `ViewerMessagesTest.UnansweredJoinOffersThePublicUrlsAfterASecond`.
