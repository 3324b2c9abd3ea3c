# The checker reported that a browser's session ended within its grace period, after an absence of 26 s.

Status: fixed. Area: Tests.

**Found by** the simulator: `session_ended` after 12.1 s of faults, in 1 of 500 severe schedules.

**Cause.** No edge answers an update of the browser (30% loss, a round trip of 400 ms) from 8 s to 34 s. A second trace, of each
packet of the three browsers, confirmed that:

| Time | Event |
|---|---|
| 8.2 to 20.2 s | The browser is paused. Both edges restart, and lose its DTLS keys |
| 20.2 to 25.5 s | It sends updates on the old connections, which the edges cannot decrypt. After 1.5 s it opens new ones |
| 25.5 to 30.5 s | All edges are down, before a handshake has survived the loss |

`balance_requests` counted the updates on the old connections as ignored by the edge, which split the absence in two.

**Fix.** They now count like the unanswered steps of a handshake: not as ignored, while the browser also loses a packet every 3 s.
That starts with its first packet after the edge's restart, and ends at the edge's first reply or after 5 s.

**Wrong guess.** Ending it at any packet of the edge changed nothing, because the edge answers ICE checks without keys.

**Test.** `GracePeriodTest.RestartedEdgeIgnoresNoMessageWhileALossyBrowserReplacesItsConnection`. Its five planted faults are still reported:
a native player, an edge that has not restarted, no loss, an edge that ignores the new connection, and a browser that never reconnects.
A review added two that the first version excused: a restart before the absence, and an edge to which the browser had no connection.
