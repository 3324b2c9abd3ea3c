# The page of `fogrelay play` never restarted a stopped overflow.

Status: fixed. Area: Page and packager.

**Found by** a model tester. No picture returned after a break of 0.5 s that the player did not notice (2 of 4 runs), or
after the input of the played rendition had stopped (2 of 2).

**Cause.** The page measured a stall in the media that the player had received, and a waiting player receives none. [The
earlier fix](overflow-never-restarts.md) covered only the browser player.

**Fix.** Both pages use one `OverflowMonitor`, which has that fix's rules.

**Test.** `test_page_of_the_native_player_restarts_a_stalled_overflow`.
