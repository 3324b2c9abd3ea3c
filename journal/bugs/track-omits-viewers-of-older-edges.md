# During an upgrade, `status` showed 0 viewers on a track that edges of 0.4.0 served.

Status: fixed. Area: Operations.

**Found by** a tester of a cluster with both releases.

**Cause.** The tracks' figure had moved to `edge_track_viewers`, which those edges lack.

**Fix.** It uses `edge_track_players` for them.

**Test.** `TrackSummaryTest.CountsThePlayersOfAnEdgeThatHasNoViewerMetric`.
