# A paused viewer logged a short break as skips if the next match started with a new epoch

Status: fixed. Area: Delivery.

**Found by** a model tester. Each of 4 edge-only players that were paused for 8 s logged 13 chunks of the break.

**Cause.** Their direct stripes resumed with the next match. A player takes a new epoch's chunks for those of its own match, and the
keys that edges announce with the first one also hid the break from the edges.

**Fix.** `start-match` ends the track's direct grants. Omitting only the announcement passed the unit test, but real players still
logged 14 skips each.

**Cost.** A player that has missed a whole break requests its direct stripes again.

**Test.** `StreamChangeTest.ViewerWhoMissesABreakBeforeANewEpochLogsNoSkip`.
