# A checker that reads the contract literally

## The problem

Real processes showed faults that no random schedule had: edges short of CPU time, and one rendition's input stopping.
A review also found four loose rules. Only 16% of the skips were checked for requests. Any packet counted as an edge's
answer. One edge's refusal excused all edges. Two dropped packets 15 s apart counted as one absence.

All figures are from the simulator, on seeds 1000 to 1799 of `tools/random_scenarios.py`: 160 mild, 160 transient and
480 severe schedules. The *baseline* has the role code of bb1ba53.

| Baseline, judged by | Failed: mild | Transient | Severe | Severe chunks on time |
|---|---|---|---|---|
| The old rules, with the new features in the schedules | 5 | 7 | 9 | 87.5% |
| The first version of the new rules | 20 | 13 | 237 | 87.5% |

The features alone raised the failure rate from 0.3% to 2.6%. Of the 270 failures under the new rules, 251 broke
`no_second_edge_asked`. With `DeadlineGuard` and nothing else, 164 failed, and after the checker's own faults below were
fixed and the rendition switch was rewritten, 78. At b498846, with the ledger and the new capacity estimate, 43 fail: 6
mild, 6 transient and 31 severe, with 88.2% of the severe schedules' chunks on time and no failed assertion. The most
frequent rules are `no_second_edge_asked` (16), `below_entitlement` (10) and `window_p99_over_3_s` (8). Those seeds
guided the fixes; of 1,100 others (3000 to 4099, at 69763d3), 61 failed.

## A CPU limit

| Option | Verdict |
|---|---|
| Only pause the node for a part of each period | Not built. A node that catches up in a burst sends its whole rate, so its true capacity would not shrink. |
| Also cut the link's rate | Not built. It creates a network queue, which the old estimator already saw. The real fault has none. |
| Charge each sent byte to the node's time slice | Chosen. The link keeps its rate, and a node that has sent its share stops early. Any excess is taken from the next slices. |

Two edges of 15 Mbps at half of their CPU time sent 14 to 15 Mbps in total in each second, in both modes.

## The skip rule

The requests and refusals must cover the chunk, and must still cover it without any one edge, unless that edge delivered
what it was asked for. The simpler "two edges were asked in full" rejects a player whose direct stripes come from two
edges and whose repair comes from a third.

A request for direct stripes counts only if the player had not yet heard of the chunk, because an edge does not send a
new grant's stripes for chunks that it has already sent. That found joins which waited for their start while its
deadline passed. A stripe counts as delivered only with both of its halves.

A skip is excused only if it fails the check, so an impaired player that did ask counts as checked. Under the baseline,
the severe schedules had 298,000 skipped chunks and 41,000 excused skips, nearly all of impaired players and ended sessions.

## Slow lines and timeliness

A viewer whose line is below the lowest rendition must skip, and two of them in an audience of 30 break the 99% promise.
Leaving slow lines out of the mild and transient classes would hide their effect on others, which is what matters. The
report therefore also gives the worst window without those viewers, and the schedules require that one. The promise's
own count is unchanged.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Twenty stripes that reached a player prove that it could play the chunk | The rule failed about 1% of the severe schedules. In the traces, the player had dropped the subscription without a message, or had no key yet. The checker cannot verify a fog node's tag. Tracking left subscriptions, corrupting nodes and reused session ids did not remove the cases. | `delivered_chunk_skipped` counts only stripes from edges. |
| A browser discards every stripe from an address to which it has no connection | A fog node behind a symmetric NAT answers from another port. The checker missed those stripes, and reported 60 to 90 `join_took_withdrawn_room` in single mild runs. | Only connections to edges are judged. |
| A browser's request leaves at once, unless a hello is sent at the same instant | Its first ICE check leaves 100 ms later, and it repeats a lost step on its own timer. | A request waits if no message has left since. A loss earlier in the same handshake excuses it. |
| Between two faults, every unanswered hello is an edge that ignores the player | A restarted edge cannot answer the later steps of a DTLS handshake. | For a browser, steady losses continue the absence unless a message was ignored. |
| A stopped track is due up to the next track's first chunk | It resumes in the middle of a keyframe interval, with chunks that the player cannot name. | They count as skipped, and a gap notice logs them. |
| A request made at the instant of a hello waits for that handshake | A player sends its due requests on the old channel just before it reconnects. | The order of the packets decides. |
| A player under a CPU limit can always ask in time | One that stops for 417 ms of every 500 misses the last moment, like a frozen one. | Such a skip counts in `skips_while_impaired` if it fails the check. |
| A postponed audit may take the time at which it runs | Each limited origin then had an audit of its own, and a follower that lagged had "lost" 28 chunks. | The audit keeps its planned time. |

## Speed

A profile of `final.toml` at scale 0.04 and of one transient schedule (`perf`, one thread) has no function above 12%,
and that one is the erasure code. The checker's own functions add up to about 10%. Nothing was changed. A default
schedule takes 2.7 CPU-seconds on average.
