# A token of another account drops chunks without a `skip` event.

Status: open. Area: Access.

**Found by** a model tester: 2 or 3 chunks had no event at each of 12 changes of `sub`. 93ab6606 ignored such a token.

**Cause.** `MatchFollower` starts a new session, which resumes at a keyframe. Nothing calls `report_skip` for the chunks before it.

**Fix.** Not attempted. `MatchFollower` should report the sequences between `resume_sequences_` and the new session's first
output, unless `ended` was reported.

**Test.** `ViewerAccessTest.OpenBugEachChunkIsPlayedOrSkippedAcrossAnAccountChange`, an expected failure.
