# One lowered or starved player anywhere stopped the raises of every edge.

Status: fixed. Area: Edges.

**Found by** a model tester's trace of the planner on ten sites: 1 to 7 players of 2,000 kept all edges from raising for 6 s.

**Cause.** `has_shortfall` was true for any such player in the cluster. Each edge then revoked a raise, and any revocation paused raises for 4 s. Among millions of players there is always one.

**Fix.** Up to 2% of the players are routine: their own edge keeps a stream free for each. Beyond that, edges revoke only if the supply cannot carry the restorations, or if the players are blocked.
The pause is in proportion to the revocations. See [raises at scale](../raises-at-scale.md).

**Tests.** `AFewLoweredAndStarvedPlayersOfOtherEdgesStopNoRaise` and `LoweredPlayersRevokeNoRaiseIfTheSupplyCarriesBoth`.
