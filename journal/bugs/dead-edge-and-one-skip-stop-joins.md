# An edge's death stops all joins for 12 s if a few viewers skip

Status: open. Area: Delivery.

**Found by** a model tester, with one of ten viewers skipping on its own line.

**Cause.** A silent neighbor counts as possibly saturated for 10 s, and the observation lasts 2 s more. Skips on a line
that the player has measured as slow [no longer combine with it](bursts-and-slow-lines-stop-all-joins.md), but other skips
of over 0.5% of the viewers do. One starved viewer also still stops the joins at all edges.

**Fix.** None. An edge cannot tell a dead neighbor from one whose reports are lost in its queue.

**Test.** `OpenEdgeBugTest.ADeadNeighborAndOneSkippingViewerAreNoOverload`, expected to fail.
