# If the edges fail between two matches, no open player uses the CDN in the next match.

Status: fixed. Area: Page and packager.

**Found by** a tester, on 0.4.0. Set `cdn_playlist_url`, open a player, run `end-match`, kill all edges, and start the next match on that CDN. After
40 s the page still says "The match has ended". `fogrelay play` and the library serve the previous match's playlist with status 200, and Node.js an
empty one. A newly opened page plays the CDN. Viewers outside the rollout are affected too, so at a rollout of 1% the outage stops the other 99%. If
the edges die after `start-match`, all four clients use the CDN.

**Cause.** `MatchFollower::report_notice` drops `servers_unreachable` while `has_ended_`. `ViewerMessages` sets `overflow_time_` only on that notice,
and ranks `ended` above `unreachable`. `FogrelayPlayer.#handleStatus` clears the URLs for `ended`.

**Fix.** Each host passes `Player::are_servers_unreachable` to `ViewerMessages`, which offers the public URLs while that holds in a break.

**Test.** `test_client_is_redirected_without_origins_or_without_edges_between_matches` and `CdnOfferTest`.
