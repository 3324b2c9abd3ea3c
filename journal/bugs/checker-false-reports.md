# The checker reported violations in runs that kept the contract.

Status: fixed. Area: Tests.

**Found by** the simulator: 17 of 244 failing schedules at `93ab6606` were attributed to the checker. Each was traced again,
and rerun with the roles of that commit and the corrected checker.

**Cause** and **Fix.**

| Seeds | False report | Correction | Still a violation |
|---|---|---|---|
| 9601611, 9602333, 9609083 | `wait_not_reported` counted another edge's delayed answer to the join | Rejections of requests from before the admission are ignored | A request 1 ms after it |
| 15004431 (found later) | `wait_not_reported` for two rejections that edges sent 20 ms apart; the second waited 6 s in the socket of a frozen player | Both the requests and the answers must span over 2 s | Requests 2.001 s apart (`TimeInAFrozenPlayersSocket…`) |
| 9605377, 9609290 | `skip_logged_twice` and `skip_not_logged` for chunks of the gap that were released once, just after the readmission | Both sessions of a rejoin count | A duplicate, an omission, or a log entry over 1 s later |
| 9600150, 9602358 | `skip_not_logged` for fog stripes on connections that a browser closes after a suspension of 20 s | They name no chunk | A native player, a shorter pause, or a later stripe |
| 9605858 | `skip_not_logged` before the first chunk. The offered track had stopped, but an encoder stall put its gap 2.3 s before the outage | `is_track_stopped` allows for the stall | An outage after the stall |
| 9609613 | `skip_before_deadline` by 212 ms, on a path with 800 ms of added delay | That rule's RTT includes the spike | A spike that has ended, or a CPU limit |
| 9600065 | `join_took_withdrawn_room` for subscriptions that the player had left and replaced. It had received their notice 7 s earlier, so the leave was not recorded | The leave is recorded | No replacement |
| 9608162 | The same rule for a player with 0.5 Mbps and a lowest rendition of 1 Mbps | It lacks nothing | A link that carries the payload, or recovers |
| 9600988, 9604588 | Late viewers were not counted as slow lines, although only a stopped rendition fitted them | A skip is judged by the lowest live rendition. The count for `timeliness` is unchanged | No outage, or a faster line |

[A review](../reports/last-test-review.md) withdrew the corrections for 9600150, 9602358 and 9608162, and limited the last one
to lines below the live rendition's rate.

These attributions were wrong, and the reports stand:

- 9608991: the player discards an admission and starts 0.95 s later, with keyframes 0.5 s apart. The contract counts from
  the admission.
- 9605377: 151 chunks at the end of an epoch remain unlogged after a rejoin.
- 9605960, 9606920, 9607280: the viewers also skip after the lowest rendition has resumed.
- No seed needed `rejection_time` to be reset by an absence, so it is not.

**Test.** In `checker_tests`, each with a planted fault beside the accepted case: `OnlyRejectionsOfRequestsAfter…`,
`AReadmittedPlayerMustRelease…`, `AChunkOfTheGapThatPlays…`, `AnOutageStopsTheOfferedTrack…`,
`OnlyALinksDelaySpike…`, `ASubscriptionThatThePlayerHasLeft…` and `ALineIsSlowIf…`.
