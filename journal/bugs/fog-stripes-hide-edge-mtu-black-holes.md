# A player with some fog stripes skipped every chunk if two of its edges lost their large UDP packets

Status: fixed. Area: Delivery.

**Found by** a model tester. With 8 of 16 edges behind an MTU black hole, 15 of 150 viewers skipped everything until the
fault ended.

**Cause.** `DeliveryMonitor` needs repairs from a second edge as evidence, and that edge had the same fault.
`TransportSelector` probed only if no full-size stripe arrived at all, and those of fog nodes still did.

**Fix.** While direct stripes are granted, only an edge's stripes suppress the probes. The player then changes to
TCP, and keeps its fog nodes. Trying further edges was rejected by reasoning: in this fault, 4% of players have four
faulty ones.

**What failed.** The first version also probed without a grant. After a loss of fog nodes, many players then probed a
full edge, and two tests of that case missed their floors.

**Cost.** A stalled player that gets none of its direct stripes sends one more pair of probes every 2 s.
Players that probe together can [still skip briefly](simultaneous-path-probes-delay-tcp.md).

**Test.** `EdgePathMtuTest.PlayerWithSomeFogStripesUsesTcpIfAllEdgesLoseLargePackets`.
