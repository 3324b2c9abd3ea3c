# The checker counted unlogged chunks between two accounts against `timeliness`

Status: fixed. Area: Tests.

**Found by** the mild schedule 200001552, in which two players were killed about 2 s after a change of account.

**Cause.** Such a chunk is due to neither viewer, and the checker counts it in no figure if the player logs it. A player that exits within 1
s of its deadline need not log it. The checker accepted that, but then counted the chunk as due and skipped, which broke
`window_p99_over_3_s` for an audience of twelve.

**Fix.** It counts in no figure, whether it is logged or not. `skip_not_logged` is unchanged. **This change to the checker has not been
reviewed by a second party.**

**Test.** `AccessTest.ChunksBetweenTwoAccountsAreNotDueIfThePlayerExitsBeforeItLogsThem`.
