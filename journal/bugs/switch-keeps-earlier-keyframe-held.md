# A step down at a later keyframe made the player skip the interval that it held

Status: fixed. Area: Delivery.

**Found by** new transient schedules with a ladder and a `cpu_limit` of all fog nodes: 3 of 45 broke `decodable_chunk_skipped`, and some
`no_edge_asked`. The bug was in no release.

**Cause.** A player that lacks stripes takes the offer of the next keyframe at once. The previous track's assembler kept its hold on an earlier
keyframe, and only the current track's hold is ever updated. So the held interval was skipped at its deadline, although it was complete.

**Fix.** `Timeline::switch_track` moves the hold to the end of the previous track.

**Test.** `TimelineTest.SwitchAtALaterKeyframeReleasesTheHeldOne`.
