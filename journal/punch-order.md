# The order of packets in hole punching

## Problem

A page had a fog share of 0.00 from nodes behind a Linux router without an input filter, while a native player had 1.00.
Such a router accepts an unsolicited packet for itself, and keeps a conntrack entry. The node's punch then collides with
that entry, and leaves from another public port, which the viewer's NAT rejects. Each retry renews the entry. All test
routers dropped such packets before conntrack confirmed them, so no test saw it.

If both routers track, no packet may reach either before its own host has sent one. So one side must send a packet that
opens its own router and dies on the way, and the other side must send second. A browser cannot set a TTL, which fixes the
roles.

## Decision

| Change | What it repairs by itself |
|---|---|
| The page lists the scheduler's candidate before the node's | The node's router: the introduction precedes the page's first check of the node |
| The node's first punch has a TTL of 2, and the next follows 100 ms later | The viewer's router, which the first change alone would expose to an early punch |

That split is reasoned; only both together were run. The guess that native players were safe was wrong: with 0.3.0, one
behind a tracking router got no fog delivery either. The page's fog share rose from 0.00 to 1.00.
`test_irregular_networks.py` passes with a native player, Chromium and
Firefox, and with the node's, the viewer's or both routers tracking.

A node behind a symmetric NAT sends a whole first punch, because the player learns the port from it. The 100 ms now count
for each target. With one timer for all, a second punch could follow the first at once.

## Options that were not built

- **Add the node's candidate when the scheduler has answered.** This is exact, but the answer is an ICE error, for which a
  page has no event of its own. It would poll `getStats` on 20 connections, each of which has no valid pair meanwhile. The
  browser's own pacing of checks gives the order for nothing, and does not depend on the page's main thread.
- **A method of `Network` for the TTL.** Simulated NATs do not track, so `FogConfig` has a callback instead.

## Limits

The order is arranged, and not enforced. One pair of player and node still fails, and the player takes another node, if:

- the introduction is lost, or its detour exceeds the browser's interval between checks (about 50 ms in Chromium). A native
  player has only the margin of its own access link, which its grant and its first update both cross;
- the node runs late by more than that margin. On a machine with a load average of 180, a player with a round trip of 20 ms lost 13 of
  24 nodes that way. Each retry renews the conntrack entry, so the pair does not recover;
- the outer of two NATs tracks, because a TTL of 2 opens only the inner one. The node could raise the TTL while the ICMP
  error comes from a private address.

`test_player_reaches_nodes_that_punch_late` delays the scheduler's packets to the nodes by 0.4 s. Its first form stopped the nodes until the scheduler
had issued a ticket, which could be another player's, so on a busy machine they resumed too early. It passes if their router drops unsolicited packets, and is expected to
fail if it tracks them. The test of the routers now gives its nodes a real-time priority, since it has no spare nodes to take. Two designs would enforce the order for
native players, and neither is built:

| Design | Cost, estimated |
|---|---|
| The player's first packet has a low TTL too, and it waits for the node's second punch | 100 ms more for every join and replacement at a port-restricted node, in order to save 0.9 s for the few pairs that collide |
| The scheduler sends the grant once the node has acknowledged its punch | One round trip to the node, and a message and state for each ticket |
