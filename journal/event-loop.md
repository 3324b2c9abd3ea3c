# The event loop and the static fog node

## Problem

One driver runs every role on real sockets. On an edge the cost is per kernel buffer, not per byte,
so segmentation offload matters. The fog node has to fit a router: 3 MB on disk and 4 MiB resident.

## Choices

**`ppoll` and libc instead of Boost.Asio.** A node has at most five descriptors, since TCP
connections sit behind one `epoll` descriptor, and `ppoll` takes a microsecond deadline without a
`timerfd`. Asio has no `sendmmsg`, GSO or GRO, so the hot path would bypass it anyway. An Asio
version was not built.

**GSO by destination, not by adjacency.** The sender keeps a small hash table from destination to
its newest buffer, so datagrams to one player share a buffer even if the role interleaves players.
A collision only starts a new buffer, which keeps the order per destination. A kernel before 4.18
ignores the `UDP_SEGMENT` control message and would send one huge datagram, and routers run such
kernels, so each socket asks for the option once.

Found in the MTU test: a datagram that leaves in a GSO buffer still reached a home behind a
1,280-byte link whose router sent no ICMP. The first version of the test therefore never saw the TCP
fallback. The likely cause is that Linux sets Don't Fragment only if the whole buffer fits the MTU,
so the router fragments; this was not confirmed with a capture. The test's black hole now drops
large datagrams outright.

**Datagrams before the timeout, within a limit.** After a pause, a node must read its queue before it
judges peers as silent. Reading until the socket is empty would let a flood stop all timers, and with
them the pacer. The limit is 2 ms, or after a pause the pause's length up to 200 ms. With about
95,000 invalid joins a second from one Python process, admitted players skipped nothing
(`tests/e2e/test_guards.py`).

**The static node keeps CLI11, toml++ and spdlog.** Hand-written replacements would be smaller, and
would be a second configuration reader. With start-up code at `-Os`, forwarding code at `-O2` and
unused sections removed, the first x86-64 build was 2.75 MB, and 3.5 MiB resident with 147
subscriptions, of which 2.2 MiB are file pages. Receive buffers are 64 KiB each for GRO but are never
initialized, so only written pages are resident.

**Cross libraries without multiarch.** `dpkg --add-architecture` changes the whole machine and needs
root. `tools/build-static-fog` points apt at a private state directory and unpacks three packages.
