# A restart of the edges shuffled the waiting viewers

Status: fixed. Area: Delivery.

**Found by** a model tester. After a rolling restart, the viewers 0 to 4, 6, 8 and 9 of 12 got the 8 free streams.

**Cause.** An edge ordered its queue by the first request that the process had received.

**Fix.** For 19 s after its start, an edge orders the first joins of players that started before it by the running time that
they report. A sealed time would need a new lease format.

**Cost.** A modified player can pass other new viewers during those 19 s. Returning viewers report no such time, so they stay
ahead of the new ones [in any order](edge-restart-reorders-returning-viewers.md).

**Test.** `AdmissionTest.RestartedEdgeKeepsTheOrderOfArrival`.
