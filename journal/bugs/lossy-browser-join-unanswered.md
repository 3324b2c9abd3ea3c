# A browser that loses 30% of its packets waits more than 5 s for an answer to its join

Status: open. Area: Ingest and players.

**Found by** the simulator: `join_unanswered` in 43 of 6,000 severe schedules of 0.4.0 (K78). The denied players among them have [another
cause](denied-player-leaves-requests-unanswered.md).

**Cause.** An edge restarts while the browser waits. It cannot reset a WebRTC connection that it does not know, so the browser notices only
by its silence. The replacement takes seven round trips up to an answer, and the browser repeats each lost step after twice the previous
interval. WebSockets raced that handshake only at a player's first contact, and otherwise after 6 s.

**Fix.** A waiting browser whose edges have all been silent for 0.5 s, or two round trips, opens WebSockets to them, and takes the first
answer. It returns to WebRTC once its probes pass. On ten failing schedules with three seeds each, 8 joins in 3 runs stay unanswered,
against 45 in 13. **Still open:** at an RTT of 400 to 500 ms and 30% loss, a WebSocket's five round trips can also take over 5 s. **Cost:**
one TLS handshake for each waiting browser and silent edge.

**Test.** `random-15005557` passes. `random-9700537` is expected to fail.
