# Firefox over a WebSocket kept its bandwidth for 18 s after a navigation.

Status: fixed. Area: Page and packager.

**Found by** a model tester. It needs blocked UDP.

**Cause.** Firefox closes the WebSockets of a page and its workers when a navigation starts, which is before `pagehide`.

**Fix.** In Firefox, a shared worker with the same script owns the sockets. If it does not answer, the player opens its
own. The cost is one more worker, and a copy of each WebSocket message. Leaving at `beforeunload` worked too, in 4 of 4
runs, but a download link would then end the session.

**Test.** `test_navigation_ends_a_session_over_a_websocket` and
`test_a_relay_that_does_not_answer_is_replaced_by_direct_sockets`.
