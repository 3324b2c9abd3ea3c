# After an upgrade from 0.4.0, an edge that had had no viewer was reported to have lost its state directory.

Status: fixed. Area: Operations.

**Found by** a tester of the fix for [silently omitted sites](report-omits-sites-silently.md). `report` and `sessions` exited with 1 after a plain rolling upgrade.

**Cause.** The edge recognized an older directory by `sessions/`, which 0.4.0 creates only with its first record.

**Fix.** `default-stream`, which every edge writes when an origin first answers, counts too. A new edge now stores its state before that file.

**Test.** `ViewerStateFileTest.AnUpgradedEdgeWithoutAnyViewerHasLostNoRecords`.
