# After a match change, new packagers refused the overflow URLs of edges of 0.2.0.

Status: fixed. Area: Page and packager.

**Found by** a model tester. With one of two sites rolled back, 8 of 12 waiting viewers got "the URL is for an earlier match".

**Cause.** The expiry modulo 8 is the match's tag. Edges of 0.2.0 set none, and their expiry is a whole hour, so it read as the
tag 0. We had allowed for that only before the first match control.

**Fix.** An expiry on the hour has no tag, and new edges move theirs 8 s earlier. A URL of 0.2.0 therefore keeps that version's
lifetime, across matches.

**Test.** `OverflowUrlTest.OnlyUrlsOfAReleasedEdgeBelongToNoMatch`.
