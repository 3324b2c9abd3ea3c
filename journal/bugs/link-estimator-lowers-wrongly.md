# `LinkEstimator` lowered viewers whose lines were sufficient, and kept them lowered.

Status: fixed. Area: Ingest and players.

**Found by** the simulator: `below_entitlement`, `rendition_lowered` and `rendition_not_restored`.

| **Cause.** | **Fix.** | **Test.** |
|---|---|---|
| Each train that tested lossy fog nodes restarted the probe's timer | The probe has its own timer | `TrainsThatTestLossyFogNodesDoNotPostponeTheProbe` |
| A refused train passed for a policer if one ordinary repair matched it | The estimator reads `RepairRefusal` | `RefusedTrainIsNoEvidenceOfAPolicer` |
| Padding counted a train's missing stripes as dropped at each reordering | They count once, and only until they arrive | `ReorderedStripesDoNotCountAsDropped` |
| Behind a policer, the player's own catch-up replaced a correct estimate by the received rate | For 3 s after a join or a switch, an estimate stays if the received rate is above 90% of it | `PolicerLowersOnceAlthoughItBuildsNoQueue` |
| A line that was known to be narrow explained any loss, even after it had slowed further | Only if its peak is near the estimate | `FollowsAFurtherSlowdownOfALineWithAShortQueue` |
| The queue that the catch-up built passed for another viewer's traffic | In those 3 s the estimate also stays if the peak is unchanged, and over 60% of what precedes the delayed replies is the player's own (`QueueMeter`) | `QueueOfTheCatchUpAfterAJoinKeepsTheMeasuredRate` |
| One padding that a busy edge delayed ended the probe, and lengthened its interval | It is repeated once if the peak is 2.5 times the target | `PaddingThatABusyEdgeSpoilsIsRepeatedAtOnce`, which also passes without the fix |

For the catch-up, I first measured the rate only while the queue stood. That changed almost nothing: most wrong verdicts
rest on one delayed status while the request window limits the rate. Keeping the estimate while the peak is unchanged
and the loss is low cut the failures among 15 related schedules from 9 to 5, but made a viewer on a shared line skip, so I
removed it. So [two cases stay open](link-estimator-lacks-evidence.md).
