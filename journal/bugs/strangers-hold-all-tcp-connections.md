# Sixteen addresses without a token could hold all of an edge's TCP connections

Status: fixed. Area: Access.

A model tester suspected it from the code. Any frame kept a connection alive, and one address may hold 1/16.

At the limit, a new connection now displaces the oldest one that has never carried a sealed reply, as WebRTC connections do. A timeout
would only have made the strangers reconnect. The cost is a list node for each connection until its channel opens.

`TcpEvictionTest.NewClientDisplacesOnlyOneThatHasOpenedNoChannel` shows it.
