# While no chunks arrived, the gateway served the previous run's segments beside the CDN's new manifest.

Status: fixed. Area: CMAF.

**Found by** a tester, who restarted the packager while the viewer was outside the rollout.

**Cause.** A silence withdrew the documents, but not the complete segments.

**Fix.** With a CDN, no new request is answered from the store during a silence. If chunks were also missed, the earlier segments are served again only once the MPD's
run id is confirmed. HLS has none, so they stay unavailable.

**Cost.** Without a CDN, an HLS client that returns from such an outage gets status 404 for the segments from before it.

**Tests.** `GatewayTest.CdnAnswersDuringASilenceUntilTheTrackContinuesWithoutAGap` and the two after it.
