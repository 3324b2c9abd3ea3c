# The causes of failing random schedules after 0.4.0

## Problem

The goal was at most 30 failures in 10,000 new schedules, none of them mild or transient. Before this work 36 of 363 failed, and 21 of 207
with faults around a match boundary. **The goal is missed**, and the shared machine allowed no run of 10,000.
[The report](reports/failing-schedules.md#after-040) has the rates. All figures are from the simulator, and the causes are model-labelled.

## Method

Batches of unused seeds ran all the time, each on the newest build. Wrong answers were traced first, and then the most frequent rule. A trace
lists the messages of one node around the violation. Two corrections of the checker widen exceptions; see [the review](reports/test-review-of-the-limits.md).

## Fixed

| Cause | Rule |
|---|---|
| [A waiting player spun in a break](bugs/player-spins-in-a-break.md) | `join_unanswered`, most of the failures |
| [A denied player did not repeat its requests](bugs/denied-player-leaves-requests-unanswered.md) | `join_unanswered` |
| [A lossy browser opened its WebSocket late](bugs/lossy-browser-join-unanswered.md); fixed in part | `join_unanswered` |
| [A delayed answer about a cutoff](bugs/delayed-cutoff-query-logs-cdn-time.md) | The skip log |
| [An admission just before a partition](bugs/admission-before-a-partition-logs-the-break.md) | `skip_logged_between_matches` |
| [A skip of an ended session](bugs/skip-of-an-ended-session-names-another-track.md) | `skip_not_logged` |
| [A cancelled handshake](bugs/cancelled-handshake-discards-stripes.md) | `decodable_chunk_skipped` |
| [A paused browser](bugs/paused-browser-skips-decodable-chunks.md) | `decodable_chunk_skipped` |
| [Origins that stall repeatedly](bugs/stalling-origins-never-campaign.md) | `stream_not_published` |
| [A pause under a CPU quota](bugs/pause-collapses-capacity-under-a-quota.md) | Withdrawn stripes |
| [A retransmitted announcement](bugs/retransmitted-announcement-misplaces-the-start.md) | `no_edge_asked` |

The checker was wrong twice: [between two accounts](bugs/checker-counts-chunks-between-accounts.md), and about
[secondary stripes](bugs/checker-omits-secondary-stripes.md). Nobody but their author has reviewed those two changes.

## Not fixed

A seed with the prefix `b` needs `--class boundary`. Any change of a role can move a schedule, so a seed may no longer fail.

| Cause | Seeds |
|---|---|
| A rotation retires the keys while an edge or the origins are down, or the player is absent | 200000271, 200000926, 200001466; inferred for 200001467 |
| No audit is possible, because only one origin's log is intact. The run is invalid | 200000687, 200003057 |
| The player cannot learn of a match's last chunk | 200000791 |
| A chunk is not logged, with paused edges and corrupt stripes. Not fully traced | 200000987 |
| Chunks from before an admission are published late, and logged | 200001207 |
| The checker attributes a late skip to the wrong track, after a switch at the end of a session | 200003135 |
| The chunk after a missing first keyframe is skipped although it has arrived | 200003303. b210010017 breaks the same rule and is not traced |
| An origin's delay of 0.8 s makes a commit take over 1 s | 200003283 |
| A restarted edge forgets its debt | 200003045 |
| In a partition of the origins, an edge learns late of another's overload | b210000563 |
| An edge stops a stripe whose late chunks have expired | b210000518 |
| A player switches to an old keyframe behind a TCP queue | b210001129 |
| A browser's handshake with a second edge takes longer than the deadline | b210001149 |
| Mild: a killed predecessor's stream; a narrow line | 200003200; 200003316 |
| Transient: a wave of restarts overcommits the edges; a slowdown of an edge for 0.8 s makes many players step down | 200001349; 200001404 |
| A packet train arrives at once behind a retransmission, so a narrow line passes for an ample one | 200001067. 200000143 and 200000951 break the same rule |
| The admitted track is lower than that of the first chunk | 200000318 |
| Too many viewers are admitted after a break | b210000231 |
| A fog node takes a delay spike for a queue; its estimate lags after a lack of CPU time | 15001135; 15003006 |

## Viewers that are not carried under churn

Match day at a quarter of its size, with sessions of 100 s, carries 962 of 1,000 viewers in its worst window, and at least 992 otherwise. Nobody skips.
The minimum is the pause of joins for 3 s in the power cut of 5%, while viewers keep leaving. The longest wait is 2.9 s. That pause protects
the admitted viewers, so we left it.

## The saved schedules

Eight expected failures pass now: 8810017, 9603222, 12000718, 14000690, 15005557, 100043313, 100121111 and 101401296. Only for 15005557 and 101401296 was the cause
worked on, so the others' rows stay among the known issues. 9601637 breaks `direct_stripe_stopped` instead of `join_unanswered`.

Six schedules that passed now fail, and moved to `known-bugs/`. [810133](bugs/tcp-backlog-delays-the-skip-log.md) is traced. The others are not, and may be regressions:
10087-seed-10 and 15003853-seed-2 (`no_second_edge_asked`), 100125897 (`join_unanswered`), and the seeds 1 and 11 of `transient-fog-cpu-limit` (`window_p99_over_3_s`).

That was at efe7b2cf. After the later changes for narrow lines, only a part of the schedules was run again. 810133, 9601637, 10087-seed-10, 100110147 and 100125897
pass there without a fix, and are in `random/`. 15005837 also breaks `no_edge_asked`.

After the last two changes of the player, three more moved to `known-bugs/`. 101401296 lost its fix. `lone-edge-slow-link` breaks `admitted_during_overload` on 2 of 10 seeds, and on 1 of 10 at `21c79a8d`.
12000533 skips one decodable chunk in a browser, and is not traced. 15003853-seed-2 has 31 violations instead of 15, and fewer skips.
