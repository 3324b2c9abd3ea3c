# Irregular networks

Scripts with real processes in network namespaces showed each fault. Most lost fog supply without any message.
[punch-order](punch-order.md) has hole punching.

## Beliefs that never expired

**NAT type.** One received probe made a node `cone` or `open` for good. After a firewall had loaded, a scheduler offered
13,730 slots as reachable by everyone, and a player's fog share was 0.00. A node now repeats the probe every 64 heartbeats
and after a change of its address, and five lost ones in a row downgrade it. A short interval would be wrong as well as
costly: the probes themselves would keep the conntrack entry of a removed forwarding alive for ever. For the minute between
probes, a scheduler introduces players to any node with an unredeemed ticket.

**Socket.** A router with a new address kept the old one in every active mapping, and the node's retries kept its mapping
active: 0 of 4 nodes were back after 92 s. The event loop now takes a new port after 10 s in which it has sent and received
no UDP, and again after 20, 40 and then every 40 s. The rule is in the driver, and not in the role, because idle nodes and
players need it too, and because a node that any player still reaches then keeps its port. A configured or mapped port stays.
All 4 nodes now serve again 41 s after the reconnect, without a skip.

**Cause.** `no_edge` and `no_stripes` are states of the check-in, so `fleet summary`, `fleet list` and the metrics needed no
change. A node without a scheduler cannot report; it logs its move to another port.

## The source address of replies

An `Address` has no room for a local address, and threads with sockets of their own send an edge's stripes. One socket for
each local address would still need a map from peers to sockets. So `CalledAddresses` maps a peer to the address that it
called: 262,144 entries of 32 bits, 8 to a set, read without a lock once for each send buffer. Using the most recently
called address for all peers would break an edge whose origin is on another interface. An entry is dropped when the kernel
refuses its address, because a server is also a client, and would otherwise never send again after losing a floating
address. Only wildcard sockets with a fixed port have the table. Its cost at an edge's full rate has not been measured.

## Refused offload

An edge made 3,400 refused calls in 10 s. Turning GSO off at the first refusal would be wrong: older kernels also return
`EINVAL` for one viewer's small path MTU. A sender therefore stops after 16 refusals without a success between them, and
tries again every 100,000 datagrams. The same 10 s now have no refused call, and take 169 ms of CPU time instead of 286 ms.

## DNS

A lost AAAA answer delayed a join by 15 s. Always asking for each family separately would lose the order that `getaddrinfo`
gives, and change the list as each answer arrives, which restarts connections. The resolver instead asks separately only when
it needs an answer and the combined lookup has taken 300 ms, and only for families with a default route.

A captive portal's address was kept for 30 s. `getaddrinfo` hides the TTL, and distrusting private addresses would be a guess.
The event loop knows that nothing answers, so it shares a `SilenceMonitor` with the resolver, which then asks every 2 s.
Playback then started 5.9 s after the sign-in, instead of 31 s, where correct DNS gives 1.2 s. The site selector polled the resolver
every 2 s, once to start a lookup and once to read it. While servers fail it now polls every 200 ms, and playback starts after 2.5 s.

### The C library

Its two players had their own faults. `fogrelay_run_player` used the rules above, but its c-ares query ignored the family, and it
had no `SilenceMonitor`. `fogrelay_start_player` had a copy of the cache, which handled the portal but not the lost answer. The rules
are now one class, `base/name_cache.h`, to which a driver gives a way to start a lookup and a way to test a route. It also repeats the
lookup of one family every 2 s while the combined one hangs, so that both faults together are covered.

Sharing the rules was not enough for the portable driver. Asio runs all `async_resolve` calls of a context in turn on one thread, so
the A lookup would wait behind the combined one, and the context's destructor joins that thread.

| Option | Verdict |
|---|---|
| c-ares in the portable library | One more dependency to cross-compile, and it bypasses the resolver of Android and iOS |
| A joined thread for each lookup | `fogrelay_destroy_player` would block the app for DNS's timeout, as it did |
| A detached thread, and a library that stays loaded | Chosen. Without the second half, [`dlclose` crashes](bugs/library-starts-threads.md). The Windows and macOS variants were only compiled |

c-ares 1.18 ignores `options timeout:`, and asked a second server after 5.0 s. Its timeout is now 1 s with four rounds, which double,
so a slow answer still has 15 s in all. The first chunk now arrives after 1.2 s with a silent first server, against 5.3 s, and after
1.3 s with a lost AAAA answer. Four of the five cases in `test_library_dns_faults.py` fail with the earlier library.

## A page behind NAT64

A page has only IPv4 literals, and no DNS with which to learn the prefix. Its fog share was 0.00.

| Option | Verdict |
|---|---|
| A second candidate with `64:ff9b::/96` in every connection | Not tried. It misses a network's own prefix, and adds a check to each dual-stack viewer's joins, whose [order matters](punch-order.md) |
| An ICE candidate with the host name `ipv4only.arpa` | Chosen. Chromium resolves it, and `getStats` shows the synthesized address. Firefox reports no such candidate |

The page tries that only after 1 s in which no peer has answered, at most every 10 s, so a connection that works is never delayed. An IPv4
answer clears the prefix. No answer keeps it, so that an outage closes no connection. Behind TAYGA, with its own prefix, Chromium then reaches a fog
share of 0.95.

The first attempt used port 9, and Chromium silently formed no pair. It also gathers no candidate at all on a Linux device without any IPv4
address: its log says that the mDNS responder failed to start, and gathering works once mDNS is disabled or the device has an unrouted IPv4
address. The page can do neither. That case and Firefox have tests that are expected to fail.

One trial found a way for Chromium. With a STUN server in the connection's configuration, it gathers a server-reflexive candidate, which needs no mDNS. It then
connected to an edge, and revealed the prefix. It is not built, for two reasons. Chromium's request has 20 bytes and the shortest useful response 32, so an edge
would break the rule that no reply to an unproven address is larger than its request. It would have to answer only IP addresses that have a connection already, which
behind a NAT64 are shared. And the page needs the site's host name to reach that server, so a site with only an IPv4 literal would still fail. Firefox resolved no
candidate's name in that trial either.

## Shared addresses

Of 560 viewers on one address without UDP, 512 played on two idle edges. Counting only connections without a channel would
let one account fill an edge's table. So an address exceeds its sixteenth only with channels, and only while a quarter of the
table is free.

## Port 443

| Option | Verdict |
|---|---|
| `edge_port = 443`, which moved UDP and TCP together | Built first, and only as an option. As a default it would close existing firewalls to viewers, and lose UDP on networks that block QUIC |
| A second address in the site list | Not built. Fog nodes and UDP would rotate through it too |
| A second TCP listener, and the setting `edge_web_port` | Chosen. `fogrelay configure` sets it to 443 |

`TcpPortSelector` sits between the player and its driver, so one class serves `fogrelay play`, both libraries, pages and Node.js.
It tries 443 first, because a network that filters ports is more likely than one that intercepts only 443. After 0.5 s without
an answer it sends to both ports, and the first answer decides. An edge whose port is taken logs that and carries on, since an
upgrade must not stop a site that also runs a web server.

`test_web_port.py` deploys with the defaults. A native player, Chromium and Firefox play with only ports 80 and 443, and with all
ports but 443. A native player's frames on 443 are not TLS, so a proxy that requires TLS there still blocks it.

## Not done

- Behind NAT64, Firefox uses no fog nodes, and neither does Chromium on a device without any IPv4 address.
- A carrier that gives each destination another public address is not classified. Players learn it by path class.
- Finding one's site took 626 flows on 300 sites. [home-location.md](home-location.md#twelve-flows-in-place-of-300) has the new search.
