# If all packagers restart right after `end-match`, a client that is behind misses the last seconds.

Status: open. Area: Page and packager.

**Found by** a model tester. A restarted packager answered 410, after which nginx did not ask the other one.

**Cause.** The packager cannot tell the last chunks of the match from those of the break. The control's time is on the
operator's clock, and an origin also skips a key id at its own start.

**Fix.** It now answers 404, so the CDN gets the end from any packager that has it. Guessing the end from the key ids
was rejected, because a wrong guess would serve the break. Origins would have to replicate each match's last sequence
number.

**Test.** `test_cache_serves_the_end_of_the_match_after_a_restart_of_the_primary`.
`LadderServiceTest.OpenBugARestartedPackagerServesTheEndOfTheMatch` is expected to fail.
