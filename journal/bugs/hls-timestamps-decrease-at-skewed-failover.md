# HLS timestamps decrease at a failover to a standby whose input is earlier than the leader's.

Status: fixed. Area: Origin.

**Found by** a model tester. The timestamps decreased by up to 1.2 s, at the failover's `EXT-X-DISCONTINUITY`. In virtual time, with
one rendition, they decrease by 100 ms for a skew of 200 ms, and by 300 to 352 ms for skews of 0.4 to 1.3 s. The test does not
reproduce the tester's maximum.

**Cause.** `TimelineSequencer::create_period` adds the previous leader's `time_offset` and 100 ms to the keyframe's arrival time at the
new leader. That time is earlier by the part of the skew that the new leader does not [delay](input-skew-over-one-second.md).

**Fix.** None was attempted. After a failover without loss, the new period could take its timestamp from the previous period's
`encoder_pts`.

**Fix in 0.4.0.** A new leader has the last period from the [stream index](../stream-index.md), and continues its timestamps if the PTS does.

**Test.** `TimelineFailoverTest.StandbyWithEarlierInputKeepsTheTimelineMonotonic`.
