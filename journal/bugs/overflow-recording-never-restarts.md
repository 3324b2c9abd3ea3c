# An overflow URL with a recording never played again after an error.

Status: fixed. Area: Page and packager.

**Found by** the test of [the menus](overflow-ignores-menus.md). The page stayed in `waiting`.

**Cause.** Every playlist with `EXT-X-ENDLIST` counted as exhausted, wherever playback had stopped.

**Fix.** A playlist that was never live is exhausted only once it has played to its end. One that ends during playback
still is at once, because a restart would repeat the end of a match.

**Test.** `test_overflow_restarts_a_recording_after_an_error`.
