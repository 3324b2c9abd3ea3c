# One slow search for fog nodes made a whole NAT class expensive, and revoked raises.

Status: fixed. Area: Edges.

**Found by** a model tester's trace of the planner on ten sites: all 11 ticks in which one edge revoked had such a class.

**Cause.** `JoinClasses` averaged about three searches at any join rate, which is 2 ms of a full site's kickoff. The survey then charged the edge a whole stream for every recent join and switch
of that class, even for those that had found their nodes.

**Fix.** The average covers 2 s, and at least as many searches as before. A completed search counts with its own result.

**Tests.** `AveragesSearchesOverTimeAtAHighJoinRate` and `CompletedSearchesOfAnExpensiveClassRevokeNoRaise`.
