# The page of `fogrelay play` had no captions in the overflow.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Before the first admission it had no audio menu either.

**Cause.** The player decodes the captions and lists the languages, and the overflow's media do not pass through it.

**Fix.** In the overflow, the page uses the browser player's caption decoder, and takes the languages from the playlist.
The cost is 42 KB in the executable.

**Test.** `test_page_of_the_native_player_offers_captions_and_languages_in_the_overflow`.
