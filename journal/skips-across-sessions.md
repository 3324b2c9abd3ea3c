# Skips across a player's sessions

These are the failures of `skip_not_logged` whose cause is no match boundary. The verdicts are model-labelled.

## When a gap is the true record

In three schedules the player logged a `gap`, and no server could have named the chunks. The product was right, and the record or the rule was wrong.

| Seed | Trace | Change |
|---|---|---|
| 15008741 | After a pause of 23 s, the browser's driver closes all connections and discards their input. The harness recorded the buffered stripes of fog nodes as received, which it had stopped doing for edges | It omits a buffered stripe whose connection is closed |
| 15002351 | The edges restart, and cannot decrypt the packets of a browser's old connections. With 30% loss and an RTT of 400 ms, the viewer exits during the replacement. The checker counted those packets as ignored, although it excused them in an absence | They count as lost until the edge replies, for 5 s or while losses continue |
| 15005557 | The origin is down for good, and the edges have restarted without a chunk. They answer for 40 s, but four hellos on a connection from before the restart counted as ignored | A later reply settles earlier handshakes, as it did earlier messages |

We considered delivering the buffered stripes before the driver closes its connections. A real browser may run the timer before the message
events, so that would change the simulation and guarantee nothing. With only the second change, 15005557 had 26 violations instead of 10: replies
during a replacement had offset the later hellos.

`OpenGapTest` has the safe behaviour: a `gap` from the first missed chunk, no invented skip, and every skip once an origin returns.

## A denial from before the admission

Seed 101100223 is from a search with more changes of account, revocations and absences. A player asked two edges, and its token expired between
the two handshakes. The first edge admitted it, and the second one's denial arrived afterwards. Five seconds later the first edge fell silent, and the
player reported that denial, although fog nodes still served it. Only denials that end a session were compared with the admission; now all are.

Three versions of the test passed without the fix, because an admission discards the other channels unless their handshakes are under way.

## A restart is no new viewer

In 101100690, an edge admitted a restarted player while joins were frozen and another player waited to rejoin. `restart_lost_admission` requires
that, and `returning_player_overtaken` forbade it. The second rule now exempts a restart of the same account within the grace period.
