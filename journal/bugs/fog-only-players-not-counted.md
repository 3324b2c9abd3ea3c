# A player that reached only fog nodes for 19 s lost its share of the reserve

Status: fixed. Area: Delivery.

**Found by** a code review (the second half of K7).

**Cause.** A player that reaches no edge keeps its lease while fog nodes deliver. Its edge ended the session after 19 s,
and gave its reserve to joins.

**Fix.** After the grace period without an answer of an edge, the player sets `is_unreported` in its renewals. Fog nodes
report the count of those slots, and their edges add it to the fog load. The nodes' `needed_count` was not used instead:
an edge knows it only for nine sites, whose players use other nodes too, so sampling errors would cost capacity in every match.

**Cost.** The share counts twice for up to 4 s at the start and the end. It needs a new player and new fog nodes. Edges still
do not hear of such a player's skips, but joins cannot cause those.

**Test.** `FogOnlyPlayerTest.KeepsTheReserveOfAPlayerThatReachesOnlyFogNodes`.
