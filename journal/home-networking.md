# Home networks on real kernels

## Problem

NAT traversal and the uplink estimator were written against the simulator's models. The same programs
were then put behind nftables routers and `tc tbf` in network namespaces. This kernel has no `netem`,
so all paths have almost no base delay or loss.

## NAT and firewall findings

- **An IPv6 home got 0% of its stream from fog nodes.** A node called itself open when the scheduler
  observed its own local address, and open nodes get no introductions. An IPv6 home has no NAT, but
  it has a stateful firewall. Open now also requires the probe from the scheduler's second port.
- **Wrong guess: hole punching is broken.** Five tests first failed with a fog share of 0 or 0.6. The
  test's "internet" host had one address per link, and nodes bound to the wildcard replied from an
  address that the scheduler had not observed. The routes now set one source address. A real host
  with several addresses needs `bind` for the same reason.
- **Rebinding** on either side skipped nothing (worst delay 548 ms). The 8 of 20 stripes between the
  two NATed homes stayed on the edge for 9 to 10 s. Not improved.
- **UDP blocked mid-stream** first cost a worst delay of 1.5 s, and no skip. The player's silence
  timeout during playback later rose to 6 s, and the same test then skipped 68 chunks. From the
  player, blocked UDP and an outage of all edges look alike. The test was briefly relaxed to allow that
  gap, which was the wrong fix. A TCP probe beside the silent UDP channels now tells the two apart,
  and the test again allows no skip. A path that loses large datagrams expired 13 chunks with a
  2.5 s timeout from admission; the timeout is now 0.6 s plus three round trips from the first request.
- **Port mapping** is worth a switch: a player behind a symmetric NAT got stripes from the two mapped
  nodes of a port-restricted home, and none from the unmapped one.

## The polite uplink

An 8 Mbps link with a 2 s queue; the node declares 36 Mbps and sends 5.2 Mbps to 24 players. The
figure is the household flow's p95 delay from 3 s to 13 s, in ms; the target is under 25. The machine
was shared and busy.

| Version | 5 Mbps flow | Players kept | 2 Mbps flow |
|---|---|---|---|
| Original | 77, 184, 102, 82, 246, 161 | 2 to 3 | 30, 30, 31, 30 |
| A: no wait after a halving that leaves the limit above the send rate | 1.6, 0.2, 0.2, 0.2, 0.2 | 7 to 11 | 30, 24.6 |
| B: A, and probes straight after a burst | 0.3, 0.2, **162, 52** | 2 to 10 | 18, 17, 17, 18 |
| C: B, and one cut to the send rate behind a queue over 60 ms | 0.9, 2.5, 0.2, 0.2 | 10 to 11 | **26**, 18, 18, 17 |
| D: C, with burst probes every 800 ms instead of 1 s | 0.2, 0.1, 0.2, 0.2, 0.2, 0.2 | 8 to 10 | 17, 18, 18, 18, 17, 17 |

- **Original.** One step at most halved the limit, and steps were 400 ms apart, so 36, 18 and 9 Mbps
  passed before the node sent any less. By then the queue was 400 ms long, and the cuts that drained
  it went far below the 3 Mbps that were free.
- **A** fixed the overload, but a second case failed without any overload. Each chunk leaves as one
  burst at the declared rate and queues for 30 ms, and probes at random times seldom saw that twice
  in a row.
- **B** measures the burst itself, so the limit falls to about the link's rate and nobody is shed.
  Pacing every chunk over its whole interval was rejected without a trial, since it would delay
  every lightly loaded node. B made the first case bimodal: waiting for a burst before each probe,
  through a growing queue, lost most of a second.
- **C** does not wait for a burst when the queue is longer than a burst can explain.
- **D.** A trace of C showed burst probes that read 0 ms. Feed updates go every 333 ms from the last
  probe, so a probe after 1 s fell just behind the third, and the 80 ms spacing moved it off the burst.

At a load average of 72 on 32 cores, C failed 7 of 9 runs of the first case. The household flow then
caught up after its own stalls in bursts, which the test no longer does; the node also kept only 1 to
5 players there, so a starved node does lose capacity.

Cost elsewhere, in the simulator (carried viewers, p99 delay in ms):

| Scenario | Original, seed 1 | B, seed 1 | B, seed 2 | C, seed 2 |
|---|---|---|---|---|
| `real-homes`, scale 0.25 | 589, 395 | 589, 395 | 622, 414 | 622, 413 |
| `fog-rich`, scale 0.25 | 700, 259 | 700, 253 | 700, 238 | 700, 238 |
| 600 players; an edge and 8% of fog nodes slow to half | 537, 568 | 539, 353 | 536, 352 | 536, 351 |

The first version of the TCP test measured the upload's goodput, and read 4.2 to 5.9 Mbps. With BBR,
the kernel's default here, that seemed to be real sharing. With Reno a trace showed that the node had
left the link and TCP was stalled in recovery from its own slow start, so the test now measures the
node's rate.

## The monthly quota

Writing usage every second would wear out a router's flash, and writing it rarely would lose usage at
each power cut. The node stores a value one step ahead, so every error is on the owner's side. Only a
later month resets it, because a router without a battery clock starts in the past.

## Delay spikes

The node subtracts its downlink's delay from its uplink's, because a spike in the provider's network once
collapsed every node's upload ([scale-out](scale-out.md)). The retest put a real node with a cap of 36 Mbps
and 12 subscribers behind a user-space delay line between two TUN devices, and added delay for 5 s. One run
each; no player skipped a chunk.

| Added delay, up and down | Upload limit |
|---|---|
| 25 and 25, 75 and 75, 150 and 150, or 0 and 150 ms | Stays at 36 Mbps |
| 50 and 0, or 150 and 0 ms | 0.4 Mbps within 3 s, and only 6 Mbps 33 s after the spike |

An uplink-only spike looked like the household's own upload. The node now [tests](delay-spikes.md) whether a delay is its queue.
