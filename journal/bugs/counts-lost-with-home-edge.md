# Chunk counts in a lost update are not repeated if the player never returns to that edge

Status: fixed. Area: Accounting.

A code review found it as the remainder of [lost-update-loses-counts](lost-update-loses-counts.md). The edges' counters and session records
lack the chunks from the last update that arrived until the player changed its home edge. The player's own events are complete.

No rule is exact while the edges count independently. The player and its new edge see the same whether the old edge lost the updates or
the player lost the replies. Repeating the counts is right in the first case, and doubles them in the second. Cumulative counts would let
`sessions` merge the edges' records, but need a new record format, and would not correct the sums in `status` and Prometheus. That is [now built](../cumulative-counts.md).

For the same reason, an edge that restarted after its replies were lost counted those chunks again when the player returned. A model tester
saw 2 to 5 chunks too many.

**Tests.** `SessionCountTest`. It compares the merged records, where the expected failures compared the edges' metrics, which stay approximate.
