# On a line of 1.5 times the rate, a player with a loader stalled for good.

Status: fixed. Area: CMAF.

**Found by** a model tester, on 0.4.0. hls.js stalled for 8 to 11 s a minute on a line that carried the CDN alone.

**Cause.** The stream and the player's first segments shared the line. Each skip then caused another download.

**Fix.** The loader joins once the player has caught up, and leaves while the same video comes from the CDN. [The
journal](../cdn-fallback-in-browsers.md#a-narrow-line) has the attempts.

**Test.** `test_loader_joins_on_a_narrow_line_only_once_the_player_has_caught_up`.
