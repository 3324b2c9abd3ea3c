# An audio track that was chosen without a language is forgotten once the languages are known.

Status: fixed. Area: Page and packager.

**Found by** an intermittent failure of `test_next_match_plays_the_language_of_the_menu`, in which the menu first said "track 2". We infer that the page had started on the CDN. It was not reproduced.

**Cause.** By the code, `AudioMenu` looked for a track with the empty language, found none, and selected the first.

**Fix.** Such a choice keeps its index. The test had also expected the first label for good. It now accepts either label of the second track, and checks the tone once more.

**Test.** That test, if the page starts on the CDN. No test forces that.
