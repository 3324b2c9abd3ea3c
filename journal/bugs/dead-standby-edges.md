# A player whose standby edges were dead skipped chunks without having asked a second live edge.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `no_second_edge_asked` in `random-10087`, where six of eight sites are down and the RTT is 450 ms.

**Cause.** The player greeted one second edge, and the others only once that one counted as silent, which took over 3 s on
this path. It looked beyond its four sites only if its home edge was silent too. The handshake also began too late for a
second attempt, and its timing followed the smoothed RTT, which lags behind a growing queue.

**Fix.** A handshake is overdue 250 ms after its expected end, and the player then greets all its edges. If none answers
while the home edge has answered a later request, it draws three other sites. The first handshake starts one round trip
earlier, by the latest RTT sample. The cost is more handshakes by players that are late. The player also asks for a
chunk's content key once the chunk is verified, and not only when it is the next to play.

Preferring an open channel in `find_second_edge` changed which edges are hedged, and was not needed. The rule still fails
for other causes.

**Test.** `SecondEdgeTest.PlayerReplacesDeadStandbyEdgesWhileItsHomeEdgeAnswers`, and `ContentKeyTest`. The saved schedule
still fails for [a late handshake](late-requests-to-edges.md).
