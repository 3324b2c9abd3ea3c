# WebRTC and WebSocket at the nodes

**Decision.** A browser exchanges the native datagrams, unchanged, over one WebRTC connection per peer: a data channel
upstream, and SRTP downstream. WebRTC authenticates nothing. The roles see a third `Transport`, and the rest is a
driver. [protocol.md](../docs/protocol.md#browsers) has the formats. [The handshake](dtls-handshake.md),
[hole punching](browsers-behind-nats.md) and [joins](browser-joins.md) have changed since this entry.

## Problem

A page cannot send UDP. Whatever it uses must reach fog nodes behind NATs, fit a router, and add at most 1.5% to the
bytes, since each percent displaces 36 of the 3,628 players of `final.toml`.

## The carrier

A throwaway prototype gave these figures for a stripe whose native packet has 1,400 bytes, with 175 connections:

| Carrier | Packet | Server CPU (UDP: 3.2-3.5%) | Heap per connection |
|---|---|---|---|
| SRTP, without the stripe's tag | 1,413 | 4.9-5.2% | 0.5 KiB |
| Data channel, minimal SCTP | 1,453 | 6.4-6.6% | 0.5 KiB |
| Data channel, usrsctp and OpenSSL | 1,453 | 11-12% | 80 KiB |

Only SRTP fits. WebTransport has no ICE, and so no hole punching. Control messages go downstream as SRTP too, so a
node's SCTP only receives, and has no timer or queue. The price is that a browser without `RTCRtpScriptTransform`
falls back to WebSocket, not to a data channel. If browsers stopped delivering arbitrary Opus payloads, an SCTP
sender would be needed, at 3.8% overhead.

Mbed TLS runs the handshake, since static OpenSSL adds 4.7 MB. Its context holds 43 KiB, which is 1.7 GB for an edge's
40,000 players, so the driver takes the keys and frames the later records itself. ChaCha20-Poly1305 has no explicit
nonce, which makes each acknowledgement 8 bytes shorter than with AES-GCM. SRTP uses Nettle, because Mbed TLS 2.28
has no accelerated SHA-1: 2.2 µs per packet.

## Fitting 1.5%

SRTP adds 22 bytes (1.57%). Acknowledgements of renewals and answers to consent checks add another 0.35%.

| Step | Packet | Overhead |
|---|---|---|
| Four bytes travel as the RTP timestamp | 1,418 | 1.65%, computed |
| Not taken: drop the tag | 1,414 | 1.36%, computed |
| Compress the other five header bytes to two | 1,415 | Chromium 1.55%, Firefox 1.45% |
| To one, where a connection has one session | 1,414 | Chromium 1.47%, Firefox 1.39% |

The tag looked redundant under SRTP's MAC. But it also tells epochs and tracks apart, and keeps one fog node from
sending under another's session id, which would get the other accused. With the tag kept, it doubles as the checksum
of the header compression: a header restored from a stale context is only a loss.

We had computed 1.44% for two bytes. The test stream ran at about 3.4 Mbps, and the fixed costs weigh more there, so
lower renditions will exceed 1.5% unless their stripes keep the rate. With 6 nodes, where each connection has several
sessions, the figures are 1.43% and 1.40%. All are single runs of `tests/e2e/measure_wire_overhead.py`, with Chromium
156 and Firefox 153. The browser's upstream grows from 2.5 to 8-10 bytes per stripe packet.

A node's pacer charges 18 bytes per datagram, which is the upper bound. The driver pays for its own packets from what
compression saved, and asks the pacer for the rest, so `rate_cap` covers them. A fog node sizes each slot that no
native player needs for a browser: 171 in place of 174 at 36 Mbps.

## One public certificate

A browser demands the fingerprint of the server's certificate. A certificate per node would add 34 bytes to grants and
heartbeats, and state to the scheduler. One derived from the cluster's keys would depend on a library's exact DER
output. Neither protects anything: channels, tickets, tags and signatures already assume plain UDP. So the certificate,
its key and the ICE password are constants of the protocol.

## Hole punching

Each connection has its own socket, so the address at which the scheduler sees the player is useless for a node that
filters by port.

| Option | Why not (reasoned) |
|---|---|
| A STUN server at the scheduler; the page reports each port | A plain Binding request is smaller than its answer, so the scheduler would amplify. It takes two more round trips |
| A pool of connections, with their ports in the request | The page must guess the count, and Chromium allows 500 per page |
| **The scheduler as the node's second ICE candidate** | Chosen: the browser's own check shows the port after half a round trip, and ICE repeats it |

A browser cannot tell its NAT's type this way, and claims `port_restricted`. Behind a symmetric NAT its first
connections fail, and [path classes](unreachable-fog-nodes.md) then steer it. Nodes behind symmetric NATs serve only
native players.

## What the simulator found

`client = "browser"` runs the page's real transport driver over modelled connections. Each row is a batch of random
schedules from seed 900,000, with every player a browser. Other changes landed between the rows.

| State | Failing schedules | Native |
|---|---|---|
| First model | 13 of 150 | 0 |
| The checker sees lost handshake packets; the first fallback to TCP waits 1.1 s, not 0.6 s | 3 of 150 | 0 |
| A silent server's connection is replaced after 2 s, not 4 s | 12 of 300 | 1 |
| Silent edges mean blocked UDP only if the stripes stop too | 7 of 300 | 1 |

- ICE answers need no state, so a restarted node still looks connected, and it cannot send a valid DTLS alert. Only a
  timeout reveals it. Our first rule closed every connection after 4 s of silence. A viewer's own outage then closed
  its fog connections too, and a NAT refuses the new socket. They now persist while nothing at all arrives. After a
  real outage of 12 s, Chromium and Firefox kept 22 fog stripes and skipped nothing after the first second.
- Six of the seven remaining failures are joins unanswered for 5 to 10 s. Five of those schedules kill or pause
  edges, and five have 30% loss or more, or a 400 ms path: 2 s and a new handshake then exceed the limit. The seventh
  is one skip with too few stripes requested, in a schedule with 50% loss. They are not fixed.
- An edge reserves a whole stream for a player that still searches, and a browser needs five more round trips for that.
  On the small edges of `browser-homes.toml`, the p99 wait is 4 to 8 s, against 0.8 s for native players.

| Scenario, all browsers | Carried | Native | p99 delay, ms | Native |
|---|---|---|---|---|
| `final` | 3,565, 3,563, 3,564 | 3,628 | 352-364 | 282-293 |
| `real-homes` | 2,410 | 2,415 | 481 | 453 |
| `server-faults` | 2,951 | 2,968 | 321 | 291 |

No run had a skip or a violation. `final` used seeds 1 to 3, and its native figures are from `9b24860`.

## Cost

`fogrelay-load fog` and `edge`, with and without `--webrtc 1`, on an 8-core AMD EPYC VM (a simulation ran beside the first runs),
three alternating runs each:

| Percent of a core | Native, without the driver | Native | Browsers |
|---|---|---|---|
| Fog node, 175 players | 8.1, 7.9, 7.1 | 8.6, 7.9, 7.2 | 11.1, 9.4, 9.8 |
| Its resident memory, MiB | 3.95 | 3.96 | 4.60-4.65 |
| Edge, 1,200 whole streams | 55, 55, 53 | 54, 52, 55 | No result |
| Edge, 300 whole streams | | 21, 22, 22 | 43, 42, 44 |

With 1,200 browsers, not every scripted client was served within 30 s. The edge was then using about three of its
four cores, and sockets had overflowed. The likely cause is that those clients do not repeat a lost handshake packet.
No edge has been measured with more than 1.2 Gbps of browsers.

The static program has 3.5 MB on amd64, 3.4 MB on arm64 and 2.2 MB on armhf. Both ARM builds served 20 scripted
browsers under qemu-user.

The edge first encrypted on its own thread: 48, 45 and 51% for the last row. At 2 µs per packet, that thread alone
would end below 6 Gbps, so its sending threads now encrypt.

A handshake takes Mbed TLS 2.4 ms, so it runs on another thread, lest a router stall its stream. That is about 400 a
second per core, where a scheduler handles 5,000 native joins. OpenSSL on the servers should be several times faster.
It would be a second implementation of `DtlsHandshake`, and was not built.
