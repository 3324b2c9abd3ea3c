# On a full cluster with a queue, later viewers overtake those without fog nodes indefinitely

Status: fixed. Area: Delivery.

**Found by** a code review (K22).

**Cause.** Such a viewer needs a whole stream at the edge, and a leaver frees only its share of the reserve.
`JoinQueue::has_room` gave that share to the next viewer that can use fog nodes.

**Fix.** The queue counts the admissions that overtake its oldest player. After 64, or a tenth of the edge's leases if that is
fewer, the player is overdue and gets the next free stream. Other first joins stop for up to 19 s, and then need a whole
free stream too, so departures keep adding up. A player that the edge's feeds or `max_edge_only_fraction` exclude is never overdue.
Admissions that enlarge the audience do not count, because strict order
[carried 1,199 viewers instead of 1,768](../other-audiences.md#players-that-find-no-fog-nodes).

**Cost.** `edge-only-surge` carries 1,788 as before. Two full edges with 770 viewers, a tenth of them on TCP, and sessions of 2 minutes carry
about 590 instead of 646. Smaller edges lose a larger share.

**What failed.** With a quarter of the leases, the test's second edge-only viewer was not admitted within 30 departures:
it needs 12 for its own stream, and two others are overdue before it.

**Tests.** `JoinOrderTest`.
