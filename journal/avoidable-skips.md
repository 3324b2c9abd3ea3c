# Skips that need not have happened

In 5,000 random schedules from seed 100,060,000 at `b6db2d19`, 17 broke `delivered_chunk_skipped` or `decodable_chunk_skipped`, and 22
a rule about requests. We traced all of them, five earlier seeds and three of 290 severe schedules from 101,300,000. The classification is model-labelled.
Seeds are given less 100,000,000.

## Wrong guesses

We had suspected short headers that precede the status that names their epoch, and a limit of 24 unpaired halves in `StripeReceiver`.
Neither caused a failure. A temporary build compared, at every skip, the stripes that the checker had counted with those in the player's
buffer. In 290 severe schedules it found no half and no lost stripe of a new epoch. The rules fail in about one schedule of 300, so this
comparison is the cheaper search.

## The checker's errors

| Error | Seeds | Change |
|---|---|---|
| It counted stripes for a previous account, match or process. Edges send them if the leave message is lost. For fog nodes it compared the session id, but each session numbers those from 1, and often gets the same nodes | 50043, 50203, 51191, 51263, 60255, 60277, 60683, 61465, 61677, 62507, 62847, 63101, 63371, 63987, 64565 | `Network::trace_stripe_key` reports each key, and a stripe counts only if its tag matches one that the session has had. Stripes that the previous session received count only for that session's skips |
| It put a short header from a lagging TCP connection into the newest epoch. The player then seemed to have heard of later chunks, which voided its requests for direct stripes | 61551 | The tag also selects the epoch |
| It saw that an absence had ended a session only if the player then waited to rejoin, and not if it met an ended match or a denial | 61071, 61591, 61746, 62753, 63967, 64593 | `undeclared_absence`, which faults must explain like a `final_absence` |

We considered two alternatives for the first row. Counting an edge's stripes only after its first reply to the new session fails if the old
session used another transport. Carrying keys and stripes from one session to the next would give one account the data of another, and
cannot cover a restart.

## The product's errors

| Cause | Seeds | Fix |
|---|---|---|
| A match that ends within seconds of its start has last chunks with a new key. The edge gave that key only to a channel that was authorized for the match, but any repair request with a valid token moves a channel to the break | 60315, 60784, 61965, 62437, 63899 | The lease is proof too, and a player sends it with each request for a key |
| After `ended`, each edge that answers counts as unavailable, so the player asked only dead edges for that key | 61965 | It asks every open edge, the first time without waiting for the next probe, if the chunk is known to be in its match |
| A missing chunk of the previous epoch, whose deadline was uncertain, held back a verified one until a change of account | 50315 | The end of a session plays the verified chunks that may be overdue |
| A switch discarded the stripes of a chunk that only one fog node had named, and the player returned to that track 1.1 s later | 63705 | They join the stripes that arrive after the switch |
| The admission discarded the handshakes with the third and fourth edge, whose cookies were under way, although the second edge had not answered | 60527, 61535, 64725 | They continue in that case |
| With 30% loss, a browser replaced standby edges in the middle of their handshakes | 62465 | An edge that has answered the ICE check is not replaced |
| With round trips over 0.9 s, which the estimator ignores, an announced admission set the clock with the initial 80 ms | 60521 | It uses the shorter of the last two round trips |

On 60 severe schedules from 101,300,000, one run each, main skipped 19,977 chunks before and 18,109 after the first six commits. That
includes other changes of the roles, and we did not measure the fixes apart. `match-day.toml` at `--scale 0.05`, with seeds 101,300,901 to
101,300,903, carried 191, 199 and 199 viewers before, and 198, 199 and 199 after all fixes. Its requests per viewer and second were 2.72, 2.29
and 2.44 before, and 3.10, 2.32 and 1.94 after.

## Still open

| Cause | Seeds | Options |
|---|---|---|
| A player without video, whose offers all arrive over 1.2 s late, finally takes one of any age. It has asked for those moments only in the old track | 61571, 63863, 63965, 64543, 1300045, 1300141; `random-9700343` | Without that rule it would never switch. Requests for the target's chunks before the switch would satisfy the checker, but edges would refuse them all. A real fix starts the new track at a later keyframe than the subscription, which needs a second offer |
| The origin dates chunks late, so players request late: by up to 0.35 s under a `cpu_limit`, and by 0.6 s for 25 s if `InputHistory::get_delay` takes a paused predecessor's lateness for the skew of its input | 62230, 1300146 | The origin could date input by its media time |
| On a narrow line, a grant replaces the requests for unannounced chunks, and the player then gives the grant up | 64515, 1300045 | We made the omitted requests when the grant ends. `DistantViewerOnANarrowLineDoesNotRequestItsDirectStripesAgain` then failed, so it was reverted |
| All three standby edges are dead, and a distant player or a browser replaces them too late for a handshake | 64755; `random-10087` | A join that has found them silent could replace them at its admission |
| After a failover during a delay spike, the first chunks of the epoch get their usual time to arrive, and the request is 15 ms late | 64926 | |
| An account changes during a switch, before the new track's first chunk. The next session logs the old track's chunks from the switch on | 64018 | |

`origin_time_test.cpp` has an expected failure for each cause of the late origin times. A leader that runs for 10 ms after each pause of 350 ms
dates chunks up to 330 ms late. If a leader reads part of its input after a pause of 440 ms and is then killed, its successor is still 326 ms late after 5 s.
Both tests first run without the pauses, and then meet their limit of 100 ms.

`random-14000941` and `random-8000487` still fail, and are not traced to a cause. In the first, the late requests coincide with rendition
switches; in the second, the player learns of the chunks through a TCP queue. `random-10087` now passes, although no change aims at it.
