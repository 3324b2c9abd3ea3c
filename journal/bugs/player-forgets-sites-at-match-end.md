# A player forgot `set-sites` when a match ended.

Status: fixed. Area: Page and packager.

**Found by** a model tester. With its original site replaced, it never played the next match.

**Cause.** Each session started from the configured list.

**Fix.** `MatchFollower` passes the latest list to the next session.

**Test.** `NextMatchTest.PlayerKeepsTheSitesThatItHasLearned`.
