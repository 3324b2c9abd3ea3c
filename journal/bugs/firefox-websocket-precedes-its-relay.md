# Firefox on a busy machine opened its first WebSocket before the relay ran, and then could not leave at a navigation.

Status: fixed. Area: Page and packager.

**Found by** repeating the real-time tests: `test_navigation_ends_a_session_over_a_websocket` failed in 1 of 4 runs of the suite.

**Cause.** The player started without waiting for [the shared worker](firefox-websocket-keeps-bandwidth.md) that should own its sockets.
It opens a WebSocket at once. If the relay had not answered yet, that socket was the worker's own, and Firefox closed it before `pagehide`.

**Fix.** In Firefox the player starts after the relay has answered or failed, or after 3 s. The relay starts while the WebAssembly module loads.

**Measured** with eight browsers on three cores, beside other tests. Each run had four navigations. Before, 41 of 48 runs failed, all with a socket
of the worker's own. Now 2 of 48 do, and neither has such a socket.

The first guess was that the 30 ms for which `pagehide` blocks are too short, so half of those runs blocked for 300 ms. That did not help before the fix. Both
remaining failures had 30 ms. The value is unchanged, because it delays every navigation, and the edge frees such a viewer after the grace period.

**Test.** `test_player_starts_after_the_relay_has_answered_or_failed`.
