# A leader that was cut off for over 75 s, or for five breaks, left the last chunks of the match unlogged.

Status: fixed. Area: Delivery.

**Found by** a code review and the simulator (100121247), and a tester on real processes: 17 chunks had no `skip`.

**Cause.** The leader dated the end back by its log, which expires, and by the times of the last four breaks, which it may lack.

**Fix.** Nothing is dated back ([one authority](../match-authority.md)). The record names the last sealed chunk, whatever the age of the request.

**Test.** The last two cases of `LateLeaderTest`.
