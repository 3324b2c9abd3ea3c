# A page on wss:// resumed late after an outage.

Status: open. Area: Page and packager.

**Found by** a model tester. The script is lost.

**Cause.** Probably the browser's backoff after failed WebSockets (RFC 6455, section 7.2.3).

**Fix.** After a failure, an HTTP request probes the edge before the next WebSocket. The gain was not measured, so the
bug counts as open.

**Test.** None yet.
