# An older manifest from a cache counted as a restart or replaced the newer one, and a reset timeline was ignored.

Status: fixed. Area: CMAF.

**Found by** a tester. The gateway lacked the MPD 60% of the time, a false restart lost 16 of 20 parts, and a timeline that began again
under the same `availabilityStartTime` stalled the stream.

**Cause.** DASH compared only `availabilityStartTime`. HLS took any version that stayed older for 2 s for a restart, and stopped blocking
its reloads after one failure.

**Fix.** `RegressionCheck` decides for both, by the bytes of the older manifest's last segment. An older version is never published, and the
next reload blocks again.

**Tests.** `ListedSourceTest.OlderManifestFromACacheIsIgnored` and `RestartThatOnlyTheListedSegmentsShowIsNoticed`.
