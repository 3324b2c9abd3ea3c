# If the edges fail between two matches, no open player uses the CDN in the next match.

Status: open. Area: Page and packager.

**Found by** a tester, on 0.4.0. Set `cdn_playlist_url`, open a player, run `end-match`, kill all edges, and start the next match on that CDN. After
40 s the page still says "The match has ended". `fogrelay play` and the library serve the previous match's playlist with status 200, and Node.js an
empty one. A newly opened page plays the CDN. Viewers outside the rollout are affected too, so at a rollout of 1% the outage stops the other 99%. If
the edges die after `start-match`, all four clients use the CDN.

**Cause.** `MatchFollower::report_notice` drops `servers_unreachable` while `has_ended_`. `ViewerMessages` sets `overflow_time_` only on that notice,
and ranks `ended` above `unreachable`. `FogrelayPlayer.#handleStatus` clears the URLs for `ended`.

**Suggested fix,** not attempted. While the match has ended and `are_servers_unreachable()`, offer the public URLs, and let the page play one once its
playlist is live.

**Test.** `test_client_is_redirected_if_the_edges_fail_between_matches` is expected to fail. It covers only `fogrelay play`.
