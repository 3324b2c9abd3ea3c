# A match without video showed the previous match's last picture.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0. After a change to an ended MPEG-TS match, the other match's frozen frame stood under its title.

**Cause.** The page copies the last picture to the poster whenever its source changes, and kept that at a change of match.

**Fix.** `MediaElement.leaveMatch` removes the poster.

**Test.** `test_ended_match_shows_nothing_of_the_previous_one`.
