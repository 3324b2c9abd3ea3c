# At a full site with idle fog slots, viewers without fog nodes were never raised.

Status: fixed. Area: Edges.

**Found by** reading the planner for rules that depend on the size of the audience.

**Cause.** Raises on fog nodes precede those with direct stripes, and one raisable player with fog nodes sufficed for that. A full site admits about 20 such players a second in place of leavers.

**Fix.** They take precedence only while they are over 2% of the edge's players.

**Test.** `OneNewPlayerDoesNotDelayTheRaiseOfAPlayerWithoutFogNodes`.
