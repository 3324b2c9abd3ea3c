# With CMAF segments of 10 s or more, viewers can lose one if only the active origin loses its source.

Status: open. Area: CMAF.

**Found by** a model tester. With segments of 10 s, the takeover came 6.0 to 6.3 s after the standbys had the next segment, and the gateway lacked it in two runs of four. With 12 s, it came after 7.1
to 7.3 s, and the gateway lacked it in both runs. `fetch` had every segment in all six, pulled and pushed, so no confirmed upload is lost.

**Cause.** The leader's input counts as present for 1.5 segments and 0.8 s, and a successor sends only input that is at most `max_replay_duration`, 6 s, old.

**Why it stays.** No fix was attempted. A longer replay is a larger burst, which misses the playout deadline on most lines. A standby would have to take over once its own input is some seconds
ahead of the published chunks.

**Test.** None.
