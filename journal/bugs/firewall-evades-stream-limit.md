# With a firewall, 24 unmodified players shared a limit of 4 streams.

Status: fixed. Area: Access.

**Found by** a tester. The firewall let 4 players at a time reach the edge for 4 s, which yields keys for 5 to 10 minutes.

**Cause.** A stream counted for 7 s after an edge had last heard it, and was forgotten after 30 s. A verdict that arrived after the
contact was kept for only a minute.

**Fix.** Streams that [take turns](../intermittent-streams.md) count against each other, for as long as their keys last.

**Tests.** `StopsTheLaterOfTwoStreamsThatTakeTurnsAtTheEdges` and `LimitStopsTheLaterOfTwoPlayersThatReachTheEdgeInTurn`.
