# A player's own control traffic keeps it on a lower rendition on lines below 400 kbps

Status: fixed. Area: Delivery.

**Found by** the simulator (K5): `national-match-day.toml`, cut to 16 sites at `--bitrate-scale 0.1`, broke
`join_overtook_lowered_player` 352 times.

**Cause.** We suspected the edges' admission, but they saw no debt: the players had limited themselves. On 250 kbps, a
browser's handshakes with its fog nodes take over a second, and a status every 30 ms takes a third of the line.
`LinkEstimator` counts only stripes, so it halved its estimate, and the same polls then made its padding fail.

**Attempt.** The estimator's polls take at most about 5% of a measured line. A player on a line below 400 kbps looks for fog nodes
only if edges refuse it.

**Cost.** Such a viewer takes its whole stream from an edge.

These viewers [still skip](../national-match-day.md#slow-lines). In three seeds with 80 of them, 86% of their chunks are on
time instead of 83%, and two are briefly lowered instead of twelve. Ignoring congestion without loss also ended the violations,
but caused more skips. With this fix and those of the link estimator, four sites of 1,000 players break the rule 0 times
instead of 19. Sixteen sites were not run again.

We reverted it. On the merged code, the test's cluster admitted only 59 to 94 of its 100 viewers in four seeds, and all of them
without the change. The whole streams and their repairs had filled its small edges to over 90% while a quarter of the
viewers skipped, so the rule for overload was right to stop the joins.

**Second attempt.** Traces show three more causes, on lines that queue 1 s. The estimator sends its test bursts into a full
queue. Its measured queue expires after 0.7 s, before the next status can pass that queue, so edges then accept requests that
they should refuse. And two edges answer the same due chunk at once. These are sums over six seeds of 40 such viewers, on ample edges:

| Change | Skips | `rendition_lowered` | `join_overtook_lowered_player` | `no_second_edge_asked` |
|---|---|---|---|---|
| None | 2,607 | 20 | 5 | 39 |
| Fewer polls | 2,542 | 21 | 2 | 39 |
| Those three causes removed too | 1,549 | 91 | 5 | 43 |
| Also no fog nodes | 932 | 8 | 0 | 45 |
| Also no lower estimate while the peak rate is unchanged | 1,111 | 0 | 0 | 40 |

None is in use. Without fog nodes, the test's cluster still admits only about 75 viewers; with them only on lines that have 100 kbps
to spare, and rarer test bursts, 96. The traced cases of `no_second_edge_asked` are in the join: a browser's handshake with the
second edge waits behind the first packet train. Keeping that channel open afterwards changed nothing.

**Since then.** [The late handshake](second-edge-handshake-behind-first-chunks.md), [closed connections](browser-closes-congested-fog-connection.md)
and [simultaneous handshakes](fog-handshakes-congest-narrow-lines.md) are fixed. The polls and the test bursts remain. The run on 16 sites now breaks
`join_overtook_lowered_player` twice, and no other rule. It had 181 violations, and its skips fell from 9,313 to 7,176.

**Third attempt.** The report's new evidence and a trace of bytes by sender showed the same sequence in each case. On a line of 202 kbps with a stream of
136 kbps, the replies to polls took 60 to 80 kbps. A late status made the player ask two edges for the whole stream, because its measured queue had
expired. The estimator then took the stripes that arrived, 135 kbps, for the line's rate. Four changes are in use:

- Replies to polls take at most 5% of a measured line, for all three kinds of poll. The player keeps its fog nodes, unlike in the first attempt.
- The measured queue lasts until the next reply can have passed it.
- The peak rate and the queue's drain rate count control packets.
- If the player's own packets leave the queue at 1.1 times the stream's rate, the estimate falls no lower than the peak rate. The line then carries the
  stream, and the player's further requests have built the queue.

These are simulator runs of the test's scenario. Every row but the first counts control packets in the drain rate.

| Change | Seeds | Seeds with `rendition_lowered`; with a rule of restoration | Skips for each seed |
|---|---|---|---|
| None | 12 | 2; 2 | 689 |
| Fewer polls | 12 | 0; 0 | 647 |
| The queue lasts | 12 | 1; 0 | 605 |
| The queue lasts, and no second copy of the stream while stripes arrive (not in use) | 12 | 2; 1 | 595 |
| The first three changes | 24 | 2; 1 | 640 |
| Those, and the estimate stays whenever 60% of the queue is the player's own (not in use) | 18 | 1; 0 | 620 |
| All four | 36 | 0; 0 | 649 |

Twelve seeds cannot rank the single changes. The cases in which an estimate fell by over a tenth can: 43 in 24 seeds with the first three changes, and 10 in 36 with all four.
The rule of 60% made two viewers on one line skip in 3 of 16 trials, because the one with the higher rendition owns most of their queue.

On later code, 2 of 12 seeds lowered a viewer again, one second after its first switch. The peak was unchanged, but only 46 and 55% of the queue seemed to be the
player's own, because a browser hides its handshakes. That share now allows 60 kbps for them, and 24 seeds break none of these rules. All this tuning used seeds 1 to 36.

**Cost.** A player on such a line hears of an offer or a new chunk up to 0.4 s later. Above 2.2 Mbps no interval changes.

**Still open.** A quarter of these viewers still fail `player_not_playing` at some time, mostly after the join. That is the known issue of
`random-narrow-line`.

**Test.** `test_control_traffic_keeps_no_viewer_below_its_entitlement` allows none of its 12 seeds to fail. Each of the four changes has a unit test in `link_estimator_test.cpp`.
