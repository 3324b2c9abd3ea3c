# If UDP was blocked only to the edges, players left their working fog nodes and starved.

Status: fixed. Area: Delivery.

**Found by** a model tester: delivery 14, `players_leave_working_fog_nodes.py`. 11 of 30 players skipped 732 chunks.

**Cause.** A player on TCP left all fog nodes after 3 s, whether or not they delivered, and asked the edges for the
whole stream.

**Fix.** After a fallback for blocked UDP or a path MTU, the player uses and replaces fog nodes for as long as any
delivers. Throttled UDP is unchanged, because there the fog stripes are what overloads the path.

**Other options.** Staying on UDP while stripes arrive would leave the player without repairs and new keys.

**Changed test.** `TransportTest.UsesTcpIfOnlyTheUplinkBlocksUdp` blocked UDP only towards the edges, and required that
no fog stripe arrive, which is this bug. It now blocks the uplink towards all nodes. It still requires the fallback
within 5 s and no skip, and checks for fog stripes once the subscriptions have timed out.

**Test.** `StrandedViewerTest.KeepsItsFogNodesIfUdpIsBlockedOnlyToTheEdges`. The script passes with 0 skips.
