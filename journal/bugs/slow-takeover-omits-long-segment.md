# With CMAF segments of 10 s or more, viewers can lose one if only the active origin loses its source.

Status: fixed. Area: CMAF.

**Found by** a model tester. With segments of 10 s, the takeover came 6.0 to 6.3 s after the standbys had the next segment, and the gateway lacked it in two runs of four. With 12 s, it came after 7.1
to 7.3 s, and the gateway lacked it in both runs. `fetch` had every segment in all six, pulled and pushed, so no confirmed upload is lost.

**Cause.** The leader's input counts as present for 1.5 segments and 0.8 s, and a successor sends only input that is at most `max_replay_duration`, 6 s, old.

**Fix.** The input counts as present for one segment and at most 3.3 s more, so every takeover is as early as with segments of 6 s. A longer replay was rejected: it is a larger
burst, which misses the playout deadline on most lines.

**Cost.** If a segment of over 6 s is over 3.3 s late at all origins, viewers turn to the CDN then, instead of after half a segment.

**Test.** `RecordPacerTest.HeartbeatEndsWithinTheReplayLimitOfAnOverdueLongSegment`.
