# Firefox over a WebSocket keeps its bandwidth for 18 s after a navigation.

Status: open. Area: Page and packager.

**Found by** a model tester. It needs blocked UDP.

**Cause.** Not traced. Probably Firefox closes the WebSocket before `pagehide`.

**Fix.** None. Leaving at every `pagehide` did not help: 18.1 to 19.1 s.

**Test.** `test_navigation_ends_a_session_over_a_websocket` in tests/e2e/test_web_recovery.py. It is expected to fail.
