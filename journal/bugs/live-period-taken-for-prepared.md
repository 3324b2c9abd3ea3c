# A live DASH period is taken for a prepared one, and all its segments come late.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. It was a regression from [prepared periods](../dash-periods.md): after a forward step of the packager's clock by 10 s, a gateway answered 16 of 16 segments with 404.

**Cause.** A period stayed prepared for good, and never updated the lead of the timeline.

**Fix.** A prepared period is live once its timeline grows by single segments while no earlier period does. Its first segment still waits for that evidence.

**Test.** `PreparedPeriodDetectorTest.PeriodThatGrowsAfterItsPredecessorIsLive`.
