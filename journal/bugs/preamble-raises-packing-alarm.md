# A valid ladder with two languages at unequal rates raised the packing alarm.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, after [the fix for a second language](switch-loses-second-language.md). The log blamed the
input's continuity counters, which were right.

**Cause.** One ratio served both admission and the alarm, and it included the preambles. It also divided them by the payload,
although they depend on the time. So in a unit test, a rendition at a fifth of its declared rate was charged five times their cost.

**Fix.** The alarm compares only packed payloads with their input. Admission still pays for the preambles, as a share of the
declared rate.

**Cost.** None. The preambles themselves add about 1% to the planning rate of the tester's 1,200 kbit/s rendition.

**Test.** `PackingTest.DeclaresTheRateOfLongPreamblesWithoutAnAlarm`.
