# An edge took the pauses of its probe targets for a queue on its own link

Status: fixed. Area: Delivery.

**Found by** the simulator. Edges with a CPU quota of 14 to 27% estimated as little as 1% of their cap, and revoked stripes.

**Cause.** We had assumed that an edge misread its own pauses. A trace of the queue tests showed that the delayed probes
were those to *other* paused nodes, which noted the arrival when they resumed. Both probes of a test then seem to arrive
together, as they do when a queue drains.

**Fix.** An edge or fog node does not answer a probe that it reads within 20 ms of resuming. In schedules 9600431, 9600713
and 9608845, with quotas of 14, 23 and 27%, the lowest estimates of the first three edges rose from 1, 2 and 4% to 13, 16
and 23%. Players and the fog nodes of earlier versions still answer such probes.

**Test.** `DelayProbeTest.AClientDoesNotAnswerAProbeThatQueuedDuringItsPause`.
