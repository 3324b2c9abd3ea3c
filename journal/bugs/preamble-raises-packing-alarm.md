# A valid ladder with two languages at unequal rates raises the packing alarm.

Status: open. Area: Ingest and players.

**Found by** a model tester, after [the fix for a second language](switch-loses-second-language.md). The log blames the
input's continuity counters, which are right.

**Cause.** Not traced. The larger preambles of that fix probably pack less well. Their effect on full edges was not measured.

**Fix.** None was attempted.

**Test.** None.
