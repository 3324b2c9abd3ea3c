# On a full cluster with a queue, later viewers overtake those without fog nodes indefinitely

Status: open. Area: Delivery.

**Found by** a code review (K22).

**Cause.** Such a viewer needs a whole stream at the edge, and a leaver frees only its share of the reserve.
`JoinQueue::has_room` gives that share to the next viewer that can use fog nodes.

**Fix.** None was tried again. The edge would have to leave about 20 viewers' fog slots idle for each such admission. In
order of arrival, [1,199 viewers were carried instead of 1,768](../other-audiences.md#players-that-find-no-fog-nodes).

**Test.** `JoinOrderTest.OpenBugLaterViewersDoNotOvertakeOneWithoutFogNodesIndefinitely`, expected to fail.
