# A rendition returns after 2 s to a failing encoder that reconnects from a new port.

Status: fixed. Area: Ingest and players.

**Found by** a tester. With an outage of 1.4 s every 6 s and a new port after each, the rendition returned 7 times in 45 s, instead of waiting for 10, 20 and 40 s. Release 0.4.0 is no better.

**Cause.** `failure_count` belongs to the sender, which is an address and a port. `remove_sender` also counts no failure for SRT and RTMP.

**Fix.** Failures are counted for each host, including the end of the active connection. A count expires 10 minutes after its last failure, because it no longer ends with a connection.

**Cost.** A standby that has lost its connection to the chosen encoder returns to it after 10 s instead of 2 s, if it relays a backup meanwhile.

**Test.** `EncoderSwitchTest.FailuresOfAHostAddUpAcrossItsConnections`.
