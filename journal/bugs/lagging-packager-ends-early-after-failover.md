# A packager that lags across both an origin failover and `end-match` ends its playlists early.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A packager that was paused for 10 s served `EXT-X-ENDLIST` 3 to 5 s before the other one, with the
failover before or after the end of the match.

**Cause.** A leader names the last chunk of a match only if it has sealed that chunk, and without one the playlist ends at once.
The run with the earlier failover was not traced.

**Not attempted.** The last chunk would have to be replicated between the origins.

**Fix in 0.4.0.** The last chunk is in the replicated [stream index](../stream-index.md).

**Test.** `LadderServiceTest.ALaggingPackagerServesTheEndOfTheMatchAfterAFailover`.
