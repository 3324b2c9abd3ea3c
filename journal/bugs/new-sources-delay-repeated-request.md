# A joining player waits for its new fog nodes in turn, and skips a chunk that its idle edge has.

Status: fixed. Area: Delivery.

**Found by** CI. `test_zipf_audience_shares_the_fog_nodes_and_a_page_changes_its_match` had one skip. A loop of changes of match in Chromium repeated
it in 4 of about 800, and one change in eight stalled for 0.35 s or more. It was nearly always the fourth chunk.

**Cause.** The catch-up's burst of three chunks loses its last few datagrams in the browser, probably in its receive buffer. The timeout counted as a
failure of the edge, so the player asked the fog nodes that it had just joined, and expected their answers. They did not have that chunk. After 0.4 s
it asked the next ones, and so on until the deadline. The due request was no remedy, because it counts the first one to that edge. Our first guesses
were a skip that the change of match logs, an exhausted repair budget and a narrow line's window. A trace of the edge ruled them out, and only one of
the player showed the cause.

**Fix.** The choice now knows whether the edge answers and has no backlog. A timeout then means a lost datagram, and the player asks the edge again.

**Test.** `AsksAnIdleEdgeAgainForACatchUpStripeThatNewSourcesLack` skips at each of its three join times without the fix.
The loop in Chromium had no skip in 297 changes with it.
