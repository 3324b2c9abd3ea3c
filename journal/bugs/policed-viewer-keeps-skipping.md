# A viewer whose line became policed could stay on its rendition, and skip most chunks for over 30 s

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with renditions of 1,500 and 500 kbit/s, and nftables limiting each line to about 1 Mbit/s. In 40 s, 21 of 54
players skipped 45 to 203 chunks. With 93ab6606, six players together skipped at most 24.

**Cause.** Since [link-estimator-lowers-wrongly](link-estimator-lowers-wrongly.md), a refused packet train is no evidence of a policer. But a
player that skips keeps using up its repairs, so its edge refused every train.

**Fix.** A refused train counts as lost once playback is later than the playout deadline. In concurrent runs, the worst of 54 players
skipped 26 chunks. That caused [lossy-fog-nodes-reported-as-slow-line](lossy-fog-nodes-reported-as-slow-line.md), and players
[still skip first](policed-viewer-skips-before-switch.md).

**Test.** `LinkEstimatorTest.SkippingViewerIsLoweredAlthoughItsTrainsAreRefused`.
