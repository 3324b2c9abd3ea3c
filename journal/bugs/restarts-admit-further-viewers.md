# While players restart on small full edges, one or two further viewers are admitted

Status: no bug. Area: Admission.

**Found by** a change of message sizes, after which `RepeatedRestartTest.LeavesTheReserveOfSmallFullEdges` failed. It expects 72 viewers
before and after 20 restarts. Over eight start times, 37 ms apart, the earlier code ended with 73 or 74 in seven runs, and the new code in
all eight. The test had the only start time that passed. No viewer skipped in any run.

**Cause.** The cluster was not full at the first count. One edge was overcommitted by 64 kbps, so each of the seven others kept a whole
stream of 527 kbps for it, and waited just below the threshold of a join. Restarts move direct stripes between edges, and a budget then
reaches one stream now and then. A trace of every admission showed the whole reserve, and that kept stream, at each of them. With three
further viewers, the cluster's headroom beyond the reserve fell from 5.4 to 3.9 Mbps.

**Test.** The count of viewers was a proxy. `RepeatedRestartOffsetTest` checks the headroom itself, for three start times, and that no viewer
is lost or skips.
