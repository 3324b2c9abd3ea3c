# The page of `fogrelay play` has no captions in the overflow.

Status: open. Area: Page and packager.

**Found by** a model tester. Before the first admission it has no audio menu either.

**Cause.** The player decodes the captions and lists the languages, and the overflow's media do not pass through it.

**Fix.** None was built.

**Test.** `test_page_of_the_native_player_offers_captions_in_the_overflow` is expected to fail.
