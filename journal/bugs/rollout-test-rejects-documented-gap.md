# The test of a rollout of 100%, 0% and 100% rejected the documented `gap` event.

Status: fixed. Area: Tests.

**Found by** a full `make test`.

**Cause.** The test was wrong. Since [the log outside the rollout was fixed](rollout-in-outage-logs-cdn-time.md), one `gap` without skips marks
the video that the player's output omits, as docs/playback.md says. The test still expected no `gap`. The first guess, that an event was missing, misread the assertion.

**Fix.** The test expects no `skip`, no `gap` before the return, and then exactly one `gap`, at the chunk after the last one played.

**Test.** `test_response_continues_through_a_rollout_of_100_0_and_100`.
