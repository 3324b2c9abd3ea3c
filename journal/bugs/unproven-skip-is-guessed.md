# A chunk of a break was logged as a skip if only some of its stripes arrived.

Status: fixed. Area: Delivery.

**Found by** a code review, and schedule 100129321.

**Cause.** A skip without proof of its match was logged after 300 ms.

**Fix.** The guess is deleted. Such a chunk has a `gap` until an edge, the index or a verified header names it. The cost is that a player which never
reaches a server again keeps that `gap`. That alone broke three saved schedules (1295, 15008741, 812269), whose players heard only repairs and refusals.
An edge now limits both to the requester's match, so they are proof too.

**Test.** `InterruptionTest.ReportsAGapForCorruptChunksUntilAnEdgeNamesThem`.
