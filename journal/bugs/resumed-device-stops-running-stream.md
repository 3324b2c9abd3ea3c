# A device that resumed after 17 to 25 s stopped the stream that the viewer had moved to.

Status: fixed. Area: Access.

**Found by** a tester, with a limit of one stream.

**Cause.** The scheduler kept a stream's earliest start for 30 s, whatever the player said later. The player restarted its age only
after 19 s, and the manual promises the grace period of 15 s.

**Fix.** After a silence beyond the grace period, the scheduler takes the start from the stream's home edge anew. The player restarts its
age after the grace period. A new player id was rejected, because the admission is still valid between 15 and 19 s.

**Tests.** `SuspensionBeyondTheGracePeriodStartsANewStream` and `ResumedPlayerIsTheOneThatTheLimitStops`.
