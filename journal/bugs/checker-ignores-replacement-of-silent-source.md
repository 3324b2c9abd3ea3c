# The checker counted a shed stripe as lacking for as long as its player probed the fog node.

Status: fixed. Area: Tests.

**Found by** the simulator: `random-20273` broke `join_took_withdrawn_room` after a change of the admission had reshuffled it.

**Cause.** A node shed a stripe at 15.4 s, its notice was lost, and it restarted. The player had all 20 stripes from an edge at 17.6 s, and
kept the silent source dormant until 38.2 s. The checker looked for a replacement only from that leave on. We first suspected
that the player had dropped the source without a leave.

**Fix.** For this rule alone, the shortage also ends when a player that probes the silent source has 20 stripes from others. Whether the
withdrawal itself was allowed is judged as before.

**Test.** `WithdrawalTest.APlayerThatProbesAShedSubscriptionLacksItOnlyUntilItsReplacement` has a replacement on each side of the join.
