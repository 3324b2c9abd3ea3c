# While players restart on small full edges, one or two further viewers are admitted

Status: open. Area: Admission.

**Found by** a change of message sizes, after which `RepeatedRestartTest.LeavesTheReserveOfSmallFullEdges` failed. It expects 72 viewers
before and after 20 restarts. Over eight start times, 37 ms apart, the earlier code ended with 73 or 74 in seven runs, and the new code in
all eight. The test had the only start time that passed. No viewer skipped in any run.

**Cause.** Not traced. The further viewers may use the reserve, or the cluster may not have been full at the first count.

**Tests.** `KeepsEveryViewerOfSmallFullEdges` has the expectations that hold, and `OpenBugLeavesTheReserveOfSmallFullEdges` the equality.
Both fail if the excess is above 2.
