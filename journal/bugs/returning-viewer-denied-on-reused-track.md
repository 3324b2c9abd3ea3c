# A returning viewer with an unrestricted token was denied for good

Status: fixed. Area: Access.

**Found by** a model tester. While the viewer was offline, another stream took its track, and its own stream got another. It
was then told that its token does not list the stream.

**Cause.** The player reconnected with its lease, which does not cover the track's new stream. The edge answered `forbidden`,
so the player never presented its token.

**Fix.** An edge that needs a token reports the end of the match, and the player joins again.

**Test.** `StreamChangeTest.ReturningViewerIsNotDeniedOnTheTrackOfAnotherStream`.
