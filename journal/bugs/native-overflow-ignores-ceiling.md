# The page of `fogrelay play` ignored `--max-bitrate-kbps` in the overflow.

Status: fixed. Area: Page and packager.

**Found by** a model tester. With a limit of 600 kbps, the page played the rendition of 1,100 kbps.

**Cause.** The page did not know the limit.

**Fix.** `/status.json` has it, and both pages share the code that applies it. This page compares it with the playlist's measured
mean rates, because it has no declared ones.

**Cost.** None.

**Test.** `test_page_of_the_native_player_limits_the_bitrate_of_the_overflow`.
