# If all packagers restarted right after `end-match`, a client that was behind missed the last seconds.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A restarted packager answered 410, after which nginx did not ask the other one.

**Cause.** The packager could not tell the last chunks of the match from those of the break. The control's time is on the
operator's clock, and an origin also skips a key id at its own start.

**Fix.** The leader reports the last chunk that it sealed during the match, and a packager that starts in the break packages
that epoch up to that chunk. Guessing the end from the key ids was rejected, because a wrong guess would serve the break.
If the leader has also changed since the end, or is of an earlier release, the packager answers 404, so the CDN gets the
end from any packager that has it.

**Cost.** One optional field in the status that packagers get.

**Test.** `test_packager_that_starts_in_the_break_serves_the_end_of_the_match`,
`test_cache_serves_the_end_of_the_match_after_a_restart_of_the_primary` and
`LadderServiceTest.ARestartedPackagerServesTheEndOfTheMatch`.
