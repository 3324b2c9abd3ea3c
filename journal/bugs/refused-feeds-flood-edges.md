# Fog nodes flooded a full edge with feed requests, so a drain on a full cluster caused skips

Status: fixed. Area: Delivery.

**Found by** a model tester: a drain that the other sites could not absorb made up to 120 of 135 viewers skip.

**Cause.** A full edge refuses a feed, but accepts the empty update of a standby. A node that preferred that edge took
the second answer for room, and asked again in every second round trip. The replies took the edge's remaining egress.
A node also requested its missing stripes every 30 ms from each edge that had refused its feed.

**Fix.** Unless its feed has just stalled, a node does not select an edge for 2 s after a refusal. The first attempts
required a working feed, so a node without any still alternated between two full edges. It requests repairs only
from edges that serve its feed, and from an unavailable one at most three times a second.

**Cost.** A node returns to a preferred edge that was unavailable up to 2 s later.

**Test.** `FeedClientTest.RepeatsARefusedFeedRequestOnlyAfterSeconds`.
