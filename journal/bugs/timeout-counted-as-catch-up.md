# A server that heard no peer for 2 s admitted viewers under its old controls

Status: fixed. Area: Access.

A code review found it (K1); the runbook admitted it. It has no script. The existing gossip test asserted the behaviour.

A timeout ended the catch-up, because peers of 0.1.0 never answer, and servers may stay down.

An edge or scheduler is now not ready, and admits nobody, until it has merged the state of a peer that has caught up. If
all start together, an edge needs a majority of the origins, or of its peers, and waits 2 s for the others. The origins
are the natural quorum: no viewer gets a stream without them, they store all controls, and an upgrade starts with them.
A plain majority of all servers would have stopped both the rolling upgrade and a cluster with most sites down. A
scheduler knows no origin, so it relies on an edge. Before, it could take an empty edge's answer for a catch-up, and
then confirm that edge's empty state.

A running server closes the gate again after 5 s without any answer. Servers that were cut off together keep answering
each other, so each also polls an origin every 250 ms, and catches up when one returns with another state. The stream
can precede that poll, so by reading, such a site can admit a revoked viewer for up to 250 ms; the merge then stops that
viewer. Requiring a recent origin at all times would close that interval, but would also keep viewers from learning that
the match has ended while the origins are off.

A control that cannot be stored was already answered with an error. The write is now retried every second, also after a
merge, and `controls_write_failed` reports it in `status` and as an alert.

Cost: an edge or scheduler that is upgraded before the origins of 0.1.0 is not ready. A scheduler without any edge is
not ready. A server that has not caught up refuses named operators, and accepts the control secret. A control that only
absent servers have is unknown to the rest, which no rule can avoid if the cluster must start without them. I overlooked
the load generator, whose origin did not answer polls; it now does, and its scheduler case starts an idle edge.

`GossipTest.IsolatedServerStaysInItsCatchUpUntilItHasThePeersState` replaces the test that asserted the timeout.
`GossipTest.ServersThatRestartTogetherNeedAMajorityOfTheOriginsOrOfTheirPeers`,
`ServersThatWereCutOffTogetherCatchUpWhenAnOriginAnswersAgain` and
`test_edge_without_peers_catches_up_only_when_they_return` show the rest.
