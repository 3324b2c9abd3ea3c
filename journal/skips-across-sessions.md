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

## An edge that is catching up

In 100050038 the only origin is down for good, and the edge has been paused for 5 s. It then lacks a quorum for its
[catch-up](bugs/timeout-counted-as-catch-up.md), and dropped every viewer's connect until the end of the run. Returning players logged only a gap, although the edge knew the chunks. We first
suspected an oversized status and then the egress limit; the packets never reached the role.

| Option | Verdict |
|---|---|
| Excuse it in the checker | The edge could have told the player |
| Answer only players that wait | An admitted player would lose its session after the grace period, with a running edge. Not built |
| A provisional channel (chosen) | The edge adopts leases and names chunks. It admits nobody, and sends no key, new stripe or overflow URL. It gives no denial and no `ended` that a missed control could have undone. The revocation is checked before the first message after the catch-up |

The edge still drops connects for the first 500 ms, in which an ordinary catch-up ends. Of 100 new severe schedules from 101110000, with a long outage
of the origins around a restart or a pause of the edges:

| Schedules that break | Before | After |
|---|---|---|
| `join_unanswered` | 5 | 0 |
| `session_ended` | 1 | 0 |
| `skip_not_logged` | 8 | 6, of which 5 at a match's end and one [below](#a-return-to-edges-without-the-chunk) |
| `delivered_chunk_skipped` | 0 | 1 |

## Changes of account

| Seeds | Trace | Fix |
|---|---|---|
| 100060782, 101102298, 101103018 | The new account is admitted to a rendition that has stopped, logs a gap, and switches to the previous account's track. The log had dropped that track's position | It keeps the position until another track has played or skipped |
| 100063435 | The old session is denied while it reconnects to report its counts. It has no further timeout, so the new account waited for the whole 2 s, without a gap | The change follows the tick that stops the session |
| 100050574 | The checker's error. A player changed its account and restarted in the same instant, so two sessions had one join time. An unstable sort put the new process first, and it seemed to owe the old one's chunks | The end time breaks the tie |

With the first fix, 101103018 logged those chunks after an absence in which the new account had released nothing, and the checker judged their
timing. It now treats them as any other chunks between two accounts.

## A return to edges without the chunk

A player that returns after the grace period had to log every chunk whose deadline had passed, even one that no edge could name. In 101110095 the
edges had restarted and the origins never returned. In 101103050 and 101120673 the edges were cut from the origins, and the account changed at the
return. Each player logged a gap and every named chunk. The checker now accepts that, but only for a chunk that no edge named during the wait.

## An admission after a denial

In 101100730, 101102867 and 101102954, a player returned after the grace period, was denied, and was admitted once its account was restored. It
reported `waiting` in the instant of that admission, to mark the end of the old session, which the denial had already marked. It no longer does.

In 101140061, a player that was 4 s behind received three chunks and a denial in one read. It stopped before its next tick, so no `gap` followed the last
play. The stop now runs the timeline once more.

Seed 100072815 showed that comparing a denial with the admission is not enough. A waiting player was denied, restored and answered by other edges, and
reported the old denial when they fell silent. A denial is now also outdated by any edge's answer to a later update.
