# After a change of match, the menu named one language and another played.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0. Two CMAF matches had English and German. After the change the menu said German, and English played. Our test
then showed it for MPEG-TS too.

**Cause.** `selectStream` reset the track's index. The menu restores the viewer's language at each event `audiotracks`, and an equal list emitted
none.

**Fix.** `selectStream` emits an empty list, which also empties the menu. Until the next list, the menu keeps the previous index, so matches with the
same order start in the right language.

**Test.** `test_next_match_plays_the_language_of_the_menu` measures the tone, for both formats, inside and outside the rollout.
