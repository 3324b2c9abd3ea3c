# A failover loses input of a rendition that reached the leader over 1 s later than another.

Status: fixed. Area: Origin.

**Found by** a model tester, as the cost of [failover-misaligns-renditions](failover-misaligns-renditions.md). The standby receives
both renditions at the same time. The late one loses its skew and continues at a keyframe, with a discontinuity. No published chunk
is lost. In the test, a skew of 1.6 s shows it, and one of 0.8 s does not.

**Cause.** If the renditions' delays would differ by over 1 s, `TrackPublisher::replay_inputs` delays none. The late rendition's
unpublished input is then older than the backlog budget.

**Attempt.** A delay for each rendition lost nothing, but misaligned the ladder for up to 150 s, and was replaced.

**Fix.** All renditions get the longest delay, so the others pause once; see [origin-media-time](../origin-media-time.md#failover).

**Test.** `InputHistoryTest.LeaderWithOneLateRenditionLosesNoInput`.
