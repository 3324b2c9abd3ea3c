# A page on a WebSocket resumed late after an outage.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on `wss://`.

**Cause.** The browser's backoff after failed WebSockets (RFC 6455, section 7.2.3).

**Fix.** After a failure, an HTTP request probes the edge before the next WebSocket. After an outage of 45 s on `ws://`,
Firefox played 3.4 s after the edge's restart with the probe, and 8.0 s after it without. Chromium took 3.2 s either
way. Each figure is from one run.

**Test.** `test_an_edge_is_probed_until_a_websocket_has_opened`.
