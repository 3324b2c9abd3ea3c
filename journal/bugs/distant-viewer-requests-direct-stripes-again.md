# A distant viewer on a narrow line fetched each chunk twice, and kept skipping although the line had twice the rate.

Status: fixed. Area: Ingest and players.

**Found by** a code review of the failing `DistantViewerOnAThrottledLinkSwitchesDown`, whose 3 s had passed by chance.

**Cause.** At an RTT of 600 ms, `DeadlineGuard` requested unannounced chunks from the edge that had granted their direct
stripes. `RepairScheduler` also requested the rest of a paced chunk when its first stripe arrived. The copies kept the
queue full, and the player late.

**Fix.** On a narrow line, a grant covers unannounced chunks too. A chunk's first stripe shows that the others follow. The
delay fell from up to 1.8 s to 0.7 s. After an outage of such a line, lost stripes are requested once a status names them.

**Test.** `SlowLineTest.DistantViewerOnANarrowLineDoesNotRequestItsDirectStripesAgain`.
