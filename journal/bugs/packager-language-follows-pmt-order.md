# The packager's audio playlists change their languages if a backup's PMT has another order.

Status: open. Area: Page and packager.

**Found by** a model tester. It is the rest of [hls-language-changes-at-takeover](hls-language-changes-at-takeover.md).

**Cause.** `Timeline` numbers the audio tracks by the current PMT.

**Attempt.** The players' fix depends on the first PMT that a process saw. A packager that restarts on the backup would then serve another
language than the others under one immutable name. An order by language code would be equal everywhere, but would change the
released meaning of `audio0/`. The origin would have to publish the order, which was not built.

**Test.** `OpenLanguageBugTest.PackagerKeepsTheIndexOfEachLanguage`, which is expected to fail.
