# Why requests were still late

## Problem

With the [deadline guard](deadline-guard.md), 279 of 10,000 random schedules (seeds from 8,000,000) still broke a rule that
the player owns: `no_second_edge_asked` 174, `no_edge_asked` 52, `skip_not_logged` 48, `join_unanswered` 27, and five other
rules 20 times. For the first violation of each, we listed from the trace the player's link, and the times after `t0` of its
admission, of its switches, of the chunk's announcement and of the first request to each edge. That table showed the
causes much sooner than single traces had.

## Causes and changes

| Cause | Example | Change |
|---|---|---|
| A line below the stream's rate declined even a start without a backlog. The next keyframe was then too late, and the chunks between were not logged | 8000436 | Only a start that precedes the admission may be declined |
| A track that has resumed is not yet live at the edge, which offered a switch with a gap | 8006959 | Such an offer is unusable while the track delivers |
| Direct stripes start after the edge's latest chunk. They never supplied the chunks whose announcement was queued or lost, above all just after a switch. A congested line did not request them at all | 8000487 | While statuses are late, the guard requests the next chunks by number |
| An edge that had been paused understated the age of its latest chunk, which raised the bounds of all later chunks | 8000417 | Only the first status that names a chunk dates it |
| A browser on a slow line began its second handshake too late | 8000605 | Below the lowest rendition, a chunk is due at once. Each round trip of a handshake gets 50 ms more |
| The admission discarded the other channels of the join | | An update with `is_home = false` replaces the leave |
| A browser chose its second edge by rank, and a fallback dropped connections that were nearly open | 8004185 | It prefers, and keeps, the furthest advanced |
| A rejoin resumes with chunks that are already due | 8000187 | It greets the second edge at once |
| A new leader's heartbeats made its inherited chunks look fresh | 9100723 | No tentative bound applies once a later epoch is known |
| Failed second edges were tried in turn | 9100151 | After one has failed, all are tried together |

The changes were measured in two groups, and not one by one. The first six rows left 60 of the 279 schedules failing, and
the next two 39. Any change redraws a schedule's losses, so those figures flatter. New seeds are the fair test:

| 900 severe schedules, seeds 9,101,000 to 9,102,499 | These changes reverted | With them |
|---|---|---|
| Break a rule of the player | 34 | 12 |
| On time | 87.66% | 87.79% (the difference has a standard error of 0.13) |

None of the 600 mild and transient schedules of those seeds broke such a rule.

At `--scale 0.25` on seeds 101 to 103, before the last two rows:

| Case | Before | After |
|---|---|---|
| `match-day`, carried | 992, 998, 999 | 998, 998, 999 |
| `final` | 903, 904, 903 | 903, 905, 903 |
| `transients` | 445, 445, 444 | 445, 444, 444 |
| `beyond-reserve` | 803, 773, 753 | 806, 784, 793 |
| Edges contacted per join, `match-day` at `--scale 0.04` | 2.80, 3.27, 2.71 | 2.71, 3.27, 2.40 |

## What failed, or was not built

| Option | Outcome |
|---|---|
| Requests by number with the plain queue delay | Both edges served them, and kept a deep queue full. A TCP player 400 ms away on 1 Mbps played nothing. With the delay doubled it still skipped at 7 of 12 start times, and with a factor of 4 at 1, for 3 without such requests. On a congested line they are therefore mostly refused |
| Leaving granted stripes out of those requests | No measurable gain in on-time chunks. Several schedules failed again, apparently because the player released the grant afterwards |
| Requests by number while the origin is silent | Not built. The whole audience would send them at once |
| Using retired keys while waiting to rejoin | The waiting player played its old session's chunks (8004413) |
| Polling silent edges only together with one that has said to wait | 5 of 8 `join_unanswered` schedules still failed. Removed |
| A permanent channel to the second edge | Not built. Only this would never need a handshake, but it doubles the edges' connections |

## What still fails

| Rule | Cause | Seeds |
|---|---|---|
| `join_unanswered` | A browser needs six round trips after edges restart, on a path of 400 ms or with 30% loss, or must search 16 sites | 8009931, 8006273 |
| `skip_not_logged` | Edges were down or cut off while a track stopped, so none names its last chunks in time. The player logs a gap | 8000550, 8001718, 8005790, 8006165 |
| `no_second_edge_asked` | A delay spike holds up the handshake | 8002347, 8003410 |
| | Apparently an origin under a `cpu_limit` dates its input late, by more than the request margin | 8000123, 8008101, 8009515 |
| `delivered_chunk_skipped` | The stripes arrived between a switch away from their track and the switch back | 8000937, 9100093 |
| `wait_not_reported` | Restarted edges answer an admitted player as not admitted, apparently because they lack its track | 8003785 |
| | A player that was frozen discards a stale admission. Under a `cpu_limit` it reads it just after the freeze, so the checker counts it | 9101778 |
| `skip_before_deadline` | A delay spike during the join inflates the minimum RTT | 8003867 |

The six `no_second_edge_asked` failures among the new seeds are not traced: 9101457, 9101495, 9101651, 9101871, 9101881 and 9102127.

## Heuristics

We disabled or changed 41 rules one at a time under the player's unit tests, and a test failed for 21. Others guard
against faults that 900 schedules are too few to show. The rest ran in groups, on 540 severe schedules. The standard error is
0.09 points.

| Without | On time, points | Players without a skip, of 6,248 |
|---|---|---|
| A: waiting for fog nodes before a change to TCP; polls near the deadline; referrals after a long refusal; expecting requests on a reliable path; catch-up priority after starvation; probing all edges when a second home edge fails. Also the slack from bounds, keeping a sending edge, and dating the chunks after an outage | -0.05 | 6,184 |
| All of those, the spare stripe, the arrival tracker for direct stripes, and priority for a new player's live chunks | -0.26 | 6,041 |
| The last two, late audits, announcement times and split requests; with a request margin of 200 ms | -0.24 | 6,014 |

Group A looked free, so we deleted its first six rules, which are 33 lines. On 970 other severe schedules that cost 0.26
points (0.09), and two saved schedules failed. All rules therefore stay. The deletion is in `six-player-heuristics.patch`,
whose base is the commit that added it. The aim of deleting 650 lines was missed: these changes add about 100.
