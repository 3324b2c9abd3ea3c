# A session can end although faults kept its player out of contact for less than the grace period.

Status: open. Area: Ingest and players.

**Found by** the simulator: `session_ended` after 12.1 s of faults, in 1 of 500 severe schedules.

**Cause.** The trace suggests that the checker is wrong, and that the absence does exceed the grace period. No edge answers an
update of the browser (30% loss, a round trip of 400 ms) from 8.0 s to 33.5 s:

| Time | Event |
|---|---|
| 8.2 to 20.2 s | The browser is paused. Both edges restart, and lose its DTLS keys |
| 20.2 to 24.1 s | It sends updates on the old connections, which the edges cannot decrypt, and opens new ones |
| 24.6 s | The one channel packet that it receives outside a handshake is a reset |
| 25.5 to 30.5 s | All edges are down, before a handshake has survived the loss |

`balance_requests` counts the updates on the old connections as ignored by the edge, which splits the absence in two.

**Fix.** None. The lease must end, since no edge holds a reservation for that long. The checker would have to count a
browser's packets on a connection that a crash has ended as lost, and still detect a browser that never reconnects. It is unchanged.

**Test.** `scenarios/known-bugs/random-9700537.toml` is expected to fail.
