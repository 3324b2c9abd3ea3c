# The requests of a denied player stay unanswered for over 5 s

Status: fixed. Area: Access.

**Found by** the simulator: `join_unanswered` in 100062086, 200000297 and 200000321. This is K79.

**Cause.** Two causes. The player did not ask an edge that had denied it for up to 8 s, but kept asking the edges that were down or whose
packets were lost. And `Connection` reported the reset with which an edge asks for the token as another denial, so the player waited for 1.5
s in the middle of its attempt.

**Fix.** A denied player asks all its edges in rounds, unless one of them accepts it. An edge with a wrong clock therefore still denies
nobody. Only a denial that starts a backoff is reported as one. **Cost:** while one edge denies a player, a lost packet to a correct edge
delays the join by a round, which is 1 to 8 s.

**Test.** `ViewerAccessTest.DeniedPlayerAsksADeadEdgeOnlyTogetherWithALiveOne`.
