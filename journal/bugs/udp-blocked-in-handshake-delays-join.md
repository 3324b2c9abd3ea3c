# If UDP is blocked after a player's first datagrams, its join takes 6.5 s.

Status: fixed. Area: Delivery.

**Found by** a model tester, with a firewall that passes a flow's first one to five datagrams.

**Cause.** Any answer ended the alternation of transports. A player without a lease then had the timeout of a queued one, 6 s.

**Fix.** A native player without a lease probes both transports once no edge has answered for 1.5 s, and every edge with a channel owes it an answer. The join takes 1.9 to 2.0 s.

**Test.** `BlockedHandshakeTest.PlayerUsesTcpWithin3SecondsIfUdpStopsAfterItsFirstDatagrams`.
