# A viewer who skipped because of lossy fog nodes was lowered with the reason `slow_downlink`

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with one site, fog nodes that lost 70% of their packets, and outages of 2.2 s. Eight players on unlimited lines
made 7 to 10 such switches in each run.

**Cause.** Since [policed-viewer-keeps-skipping](policed-viewer-keeps-skipping.md), a skipping player took every refused packet train for a lost one.

**Fix.** It does so only if a repair from an edge has just timed out. If none has for a second, it is lowered with the reason `shortage`.
The skips of 300 policed players in `SmallCluster` are unchanged.

**What failed.** Without the switch for a shortage, the players skipped 484 and 568 chunks, instead of 154 and 246. Applying the rule on the
lowest rendition too raised the skips of a stream without a ladder from 175 to 433, so there the estimate is still lowered.

**Test.** `SlowLineTest.ViewerWhoSkipsBecauseOfLossyFogNodesReportsAShortage`.
