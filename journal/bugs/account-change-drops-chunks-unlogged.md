# A token of another account drops chunks without a `skip` event.

Status: fixed. Area: Access.

**Found by** a model tester: 2 or 3 chunks had no event at each of 12 changes of `sub`. 93ab6606 ignored such a token.

**Cause.** `MatchFollower` starts a new session, which resumes at a keyframe. Nothing calls `report_skip` for the chunks before it.

**Fix.** `MatchFollower` reports a skip for each chunk between the two sessions, unless `ended` or `access_denied` lies between
them. The new session cannot name the chunks of another track, so those get a `gap`. It costs nothing.

**Test.** `ViewerAccessTest.EachChunkIsPlayedOrSkippedAcrossAnAccountChange` and `AccountChangeToAnotherRenditionReportsAGap`.
