# A rollback ended the match for viewers who had joined in its first second.

Status: fixed. Area: Access.

**Found by** a model tester, with tokens that expired after the join.

**Cause.** A lease carries its serial in the low 20 bits of its two times, which moved them by up to 1.05 s in either direction.
Version 0.2.0 dates the token by one of them, and took a time before `start-match` for the previous match.

**Fix.** The times are rounded up.

**Test.** `ChannelTest.SerialNeverDatesALeaseBeforeItsToken`.
