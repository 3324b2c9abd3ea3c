# A packager that lagged at `end-match` ended its playlists early.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A packager that was paused for 8 s served `EXT-X-ENDLIST` 120 frames before the other one.

**Cause.** It ended the playlists when the control arrived, which was before its catch-up.

**Fix.** It waits for the leader's next status, and packages up to the last chunk of the match that this names. A chunk with
the key id of the break also ends the playlist. If the leader names no such chunk, the playlist ends at once, as before.

**Cost.** `EXT-X-ENDLIST` appears up to 0.2 s later, and 3 s later while no leader answers.

**Test.** `LadderServiceTest.APackagerThatLagsAtTheEndOfTheMatchServesAllOfIt`.
