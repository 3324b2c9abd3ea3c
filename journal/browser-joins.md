# A browser's join and reconnection

## Problem

In `match-day.toml` a join was answered in 2.3 s at p99. It took 100 ms and seven round trips. A lost SCTP packet cost a
further second, since that is the browser's timer. After 1.1 s the player abandoned UDP, also for a handshake that was
about to end. A restart of an edge for 0.3 s made browsers skip for 3.5 s.

## The join

| Change | Reason |
|---|---|
| No DTLS cookie for a hello that is larger than its answer | It saves a round trip. Such handshakes have a small limit of their own, beyond which every hello needs a cookie, as before |
| The node repeats its last setup packet, or sends an SCTP INIT, after 1.5 round trips | The browser's INIT ACK has the fields of its lost INIT. Chromium and Firefox connect with all their INITs dropped |
| A hello over a WebSocket if no ICE check has passed after 0.3 s | The WebRTC handshakes continue. Opening both at once would cost every join a TLS handshake |

These three were measured only together. With the players of `match-day.toml` on an idle supply, p99 fell from 2,341 to
929 ms. In the scenario itself it is 947 ms (seed 2).

Our first version took whichever transport answered first. A WebSocket needs one round trip less, so by arithmetic it won
above 180 ms, and the player joined without fog nodes. WebRTC now keeps precedence for 2.5 s once ICE has succeeded.

| Connections per join, at a quarter scale | Edges | Schedulers | WebSockets |
|---|---|---|---|
| `bb1ba53` | 1.41 | 2.41 | 0.03 |
| The changes above | 1.45 | 2.36 | 0.11 |
| Also 1 s for the first site probe, and twice the wait before a second edge | 1.36 | 2.29 | 0.12 |

The longer wait for a second edge was not kept, as it gained too little for a further timer. So joins make no fewer
connections. With four sites, finding the home site alone takes 1.75. A site hint in the cluster description would save that.

## Reconnection

A restarted node cannot tell a browser that it has lost the connection, so it looks like a lossy path. Closing the
connection after 2 s was too late for the first and too early for the second. The driver now opens a replacement beside
the old connection after 0.4 s or three round trips, and keeps the one that works first.

600 random schedules from seed 900,000, with every player a browser. Other changes landed between the rows, and moved
single seeds in both directions.

| State | Failing |
|---|---|
| `bb1ba53`, with its own checker | 13 |
| The faster join | 13 |
| Also replacements for silent connections | 8 |
| Also replacements for stalled handshakes; no wait for an edge that answers no ICE check; no verdict on UDP during a handshake; WebRTC's precedence | 6 |

On the first 300, the replacements by themselves lowered the failures from 7 to 3.

Five of the six are joins that stay unanswered for 5.1 to 8.7 s. The three that we examined restart edges under players
with a 400 ms path and 30% loss: three round trips of detection and six of setup then leave no time for a loss. The sixth is
a session that ends after an outage of 13.4 s. They are not fixed.
