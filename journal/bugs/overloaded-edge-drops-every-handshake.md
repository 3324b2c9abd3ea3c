# An overloaded edge answered no join, and handshakes kept it overloaded for 20 s.

Status: fixed. Area: Edges.

**Found by** the [repeat of the large run](../million-viewers.md#the-repeat), with 879 `join_unanswered` and 758 `no_second_edge_asked`, and by `edge-stall` of `tools/measure_match_day.py`.

**Causes.** We counted the edges' work by its kind.

1. In a fault, each player asks its third and fourth edge, and repeated those handshakes until they succeeded, although the fault had long ended. 500 viewers made 1,000 handshakes in the 20 s after a stall of 1 s.
   Each costs the role's thread as much as 30 updates, so they held the input's delay at the level where shedding starts.
2. From that level on, the edge dropped every handshake. A join needs two or three packets in a row to pass.
3. A player that had joined in the last 10 s had no channel to its second edge, and did not open one while its home edge was busy.

**Fix.** A player ends a handshake that nothing has used for 0.5 s, if two other edges answer. `HandshakeQuota` lets 10,000 hellos a second pass a backlog, and 400 key exchanges of each kind, so admitted viewers do not displace joins.
The CPU model has the same quota. A player opens its second channel at its first lost source.

**Cost.** Handshakes take about a tenth of an overloaded edge's role thread.

**Tests.** `FloodOfAdmittedViewersHandshakesDisplacesNoJoin` and `PlayerEndsAnUnusedHandshakeOnceTwoEdgesAnswer`.
