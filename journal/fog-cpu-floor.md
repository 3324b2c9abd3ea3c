# The least CPU time that a fog node can use

**Decision.** A fog node keeps sending one datagram per player and chunk, and misses the target of no
more CPU than nginx-rtmp. `make bench` prints its ratio to a bare send loop beside the ratio to nginx.

## Problem

At 36 Mbps the node used 4.2 times nginx-rtmp's CPU time ([data-plane-speed.md](data-plane-speed.md)).
The roofline of 4.7 µs per datagram suggested 1.5% of a core, so half of the node's time seemed to be
avoidable. That roofline was measured on a saturated core. A paced sender sleeps between batches, and
starts each with cold caches.

## The floor

A throwaway program woke on a timer and sent 3,200 datagrams of 1,400 bytes a second to 175 sockets,
with no protocol at all. Two runs each, on a machine with other load, where nginx-rtmp took 1.3 and 1.5%
and the fog node 5.2 and 5.9%:

| Sender | % of a core |
|---|---|
| Wakes every 5 ms and sends nothing | 1.8, 1.2 |
| `sendmmsg`, every 5 ms | 5.5, 4.0 |
| `sendmmsg`, every 7.5 ms | 4.8, 4.7 |
| With `IP_PMTUDISC_DO`, which skips the IP identifier's hash | 3.8, 4.1 |
| A connected socket per player, so no route lookup | 4.3, 4.5 |
| `AF_PACKET`, bypassing UDP and IP (needs root) | 4.1, 4.0 |
| A whole chunk at once, every 55 ms (breaks the 10 ms burst) | 2.5, 2.4 |
| Two datagrams per buffer (chunks of 110 ms) | 3.7, 3.5 |
| Four (220 ms) | 2.8, 2.9 |
| Eight (440 ms), every 7.5 ms | 1.8, 2.2 |

No variant reaches nginx. Its clients take 4 Mbps each, so it wakes once per frame and does not pace; the
wake-ups that pacing needs cost as much as all its work. The earlier estimate, that chunks of over 200 ms
would give parity, was wrong. `fog_floor` in `make bench` is the second row with the longest batch that
the rate cap allows, 10 ms.

## What was left to gain

The real node, variants side by side and rotated over the cores, six runs each on the loaded machine:

| Variant | Wake-ups per second | % of a core |
|---|---|---|
| Before | 325 | 5.9 (5.55-6.44) |
| [Deferred input](deferred-input.md) while stripes are queued | 224 | 5.7 (5.43-5.93) |
| That, and batches of 7.2 ms for 4.8 ms | 161 | 5.0 (4.88-5.38) |
| Deferred input and `IP_PMTUDISC_DO`, three runs | 225 | 5.4 (5.11-5.54), beside 5.75 (5.56-5.78) |

- Deferred input saves a third of the wake-ups, and we first adopted it. On the idle machine, alternating,
  the node used 3.55, 3.20 and 3.16% without it and 3.38, 3.46 and 3.55% with it, so it was removed again.
  Our guess is that the wake-ups that it saves are the cheap ones, with no timer to program and nothing to send.
- Longer batches gain 12%, and were not adopted. The bucket holds 8 ms, so a router that wakes more than
  0.8 ms late would lose upload, where it now has 3.2 ms. A full node has 0.3% to spare, and upload is viewers.
- `IP_PMTUDISC_DO` gains 6%, and was not adopted: on a path with a smaller MTU a stripe would be
  refused instead of fragmented.

Two stripes per node, sent to each player in one buffer, would halve the buffers without longer chunks.
It costs 20 of 3,628 players ([stripe-layout.md](stripe-layout.md)), and by the table above would still
leave the node at more than twice nginx.
