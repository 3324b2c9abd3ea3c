# Measuring the sender alone

**Problem.** On loopback a sender's CPU time includes its clients' receive processing. An edge was 1.9 times as
efficient as nginx with TLS if its clients used receive offload, and 0.54 times if they did not. That difference is a
property of the receiver.

Every figure here is from a 32-vCPU virtual machine at a load of 15 to 58, with pinned cores and runs of 2 to 5 s, and
from one run unless several are given. Treat differences below 25% as noise.

## Method

`benchmarks/veth_pair.py` puts the server in one network namespace and the clients' sockets in another, joined by a veth
pair with an MTU of 1,500. `rps_cpus` moves the clients' receive processing to cores that nothing else in the benchmark
uses. The figure is the server's CPU time per verified payload byte. The cases end in `_sender_only`, and need root.

- A veth pair passes TCP and UDP buffers whole, as to a network card with segmentation offload for both.
- What the clients send is processed on their cores up to the server's socket. nginx thus gets its acknowledgements,
  and the transmissions that they trigger, for free. That favours nginx.
- The ratios use the better of two nginx clients. wrk compares no bytes; the other client compares all.

### The interrupt cost more than the send

| Whole streams, one thread, viewers per core | Interrupts | Receiving core polls |
|---|---|---|
| Edge, 2,000 native players | 2,150 | 3,212 |
| Edge, 600 browsers | 918 | 1,282, 1,171 |
| nginx with TLS, 4,000 connections | 1,499 | 1,448; 1,297 with wrk |

With `rps_cpus` alone, 44% of the edge's samples were in `native_write_msr`: each buffer interrupts an idle receiving
core, which is an exit from the virtual machine. The result was worse than on loopback. nginx saturates its core with
larger bursts, and does not gain from the remedy. The kernel sends no interrupt to a core whose queue is already
scheduled, so one frame now circulates through a bridge on each receiving core. A real network card needs a doorbell
write instead, which neither column has. `--no-receive-polling` measures with the interrupts.

### Mistakes

- The first circulating frame was a unicast. It referenced its packet socket, the socket kept the deleted namespace
  alive, and seven cores stayed in `ksoftirqd` with no handle on the devices. Only an overflow of their receive queues
  dropped the frames. A bridge forwards a copy of a broadcast, which references nothing, and the loop is now also deleted.
- A scripted player confirmed an admission from the queue only with its next update, up to 2 s later, and the edge may
  withdraw an admission after 1.5 s. On the busy machine a quarter of a site timed out at 7,840 of 11,000 clients, and
  at 9,280 with `bb1ba53`. With an immediate confirmation it completed.
- Giving the site's players leases, to bypass admission, was worse: 27% delivered at a quarter of the size, and 15,061
  of 44,000 served at full size. The machine was overloaded, so the cause is unknown. It was dropped.

## Results

One round at a load of 15 to 30, with no wrong byte:

| Case | Measured | Target |
|---|---|---|
| 4,000 native whole streams, one thread | 4,360 viewers per core, against nginx's 1,587 (1,400 with wrk): 2.75 times | 2 |
| 1,000 browsers, one thread | 1,490: 0.94 times | 1 (**missed**) |
| A site through the storm | 16.0 Gbps on 4.59 cores; feed p99 17.9 ms; 78 MiB | 3.5 cores, 52 MiB (**missed**) |
| A quarter of a site | 4.05 Gbps on 1.22 cores; 36 MiB | |
| A site with 70% browsers | **Never starts**: 14,000 to 17,500 of 44,000 clients are served after 57 s, in three runs | 5 cores |
| A scheduler, on loopback | 64 MiB, at 4,310 of 5,100 joins a second | 34 MiB (**missed**) |

The edge's state-machine thread limits a site. `top` showed it at 100%, and the seven send threads at 15 to 50%. At a load
of 40 to 48 the native site timed out too, with 29,124 and 20,496 clients served. `bb1ba53` reached 43,862 in one run at
a falling load of 40, so the thread may have become slower. That needs a comparison on an idle machine.

With browsers the thread is saturated long before the site is full. The handshake thread had used only 0.5 s after 25 s.
The guess that its low priority starves it was wrong: normal priority changed nothing. The cause is unknown, and may be
in the scripted browsers. A sixteenth of that site does start, and delivered 88% on one saturated thread.

## Rooflines

A viewer takes about 370 datagrams a second. On a quiet machine the kernel needs 0.35 µs for each in a buffer of 20, and
2.5 to 2.8 µs in a buffer of two, interrupts included.

| Path | Limit | Measured |
|---|---|---|
| Native whole stream | 0.35 µs: 7,700 viewers per core | 0.62 µs: 4,360 |
| Browser, with today's AES-GCM | 0.35 + 0.49 µs: 3,200 | 1.8 µs: 1,490 |
| Browser, with VAES | 0.35 + 0.14 µs: 5,500 | Not built |

The native profile is flat: 76% is in the kernel. The largest items are the clearing of new pages (7%), the copy into the
send buffer (4.5%), the copy into the kernel (4%) and the tags (5%). BPF programs of the host take 6%. Nothing there was
both large and cheap, so the native path is unchanged.

## AES-GCM without EVP

For browsers, libcrypto was 29% of the profile, and `strcmp` 3%: OpenSSL 3.0 looks up parameters by name to set the
nonce and to read the tag.

| One packet of 1,250 bytes, warm cache | ns |
|---|---|
| EVP | 596 |
| `CRYPTO_gcm128` with Nettle's counter mode (**chosen**) | 491 |
| `CRYPTO_gcm128` with counter blocks encrypted by EVP, or by Nettle | 580, 559 |
| Nettle's own GCM | 733 |
| Intel's IPsec multi-buffer library 1.3, with VAES | 144 |

In the edge, alternating, with 600 browsers: 1,282 and 1,171 viewers per core before, and 1,403 and 1,394 after. Intel's
library would remove about a quarter of the remaining time, but exists only for x86-64, and so needs a second code path.

## Memory

heaptrack, on a quarter of a site and of a scheduler's load. The gains are computed for the full size.

| Item | Before | After | Gain, MiB |
|---|---|---|---|
| An edge's parity stripes, up to 236 per chunk | Kept for 2 s: 12 MiB | Kept for 250 ms | About 10 |
| `EdgeSession`, 40,000 times | 568 bytes | 528, by the order of members | 1.5 |
| `Channel`, 44,000 times on an edge and 69,500 on a scheduler | 320 bytes | 296: held messages are in a map | 1.0 and 1.6 |
| A disclosure, 20 for each of 25,500 joins | 16 bytes | 12: the time is in seconds | 1.9 |

The parity was a surprise, since only the per-client structures had grown. The goals of 52 and 34 MiB are not reached: the
site has 78, so other growth since `bb1ba53`, or the backlog at the peak, has taken the computed gain.
Sessions and channels alone are 33 MiB of a site. Channels, their three token buckets and disclosures are 35 MiB of a
scheduler. Both start at about 14 MiB, mostly of shared libraries.

## Next ideas

- **AF_XDP for single stripes.** It costs 1.9 to 2.3 µs a datagram against 5.5 to 6.3. A site's buffers have two
  datagrams, at 2.5 to 2.8 µs each, so the gain there is nearer 1.25 times than 3. It needs privileges.
- **Fewer, larger buffers.** A direct stripe costs 8 to 16 times as much per byte as a whole stream. Giving few players
  many direct stripes, instead of many players one, gains more than any driver, but changes the allocation.
- **The single state-machine thread.** It scans every grant for each chunk, opens every control message and reads
  every socket input. Threads could own the channels and the scan, by ranges of peers, around one ledger.
- **Browsers.** Encrypt straight into the send buffer, which saves two copies, and keep the `RtpStream` in the transfer,
  which saves a lookup under a mutex. Use VAES once Debian's OpenSSL has it.
- **`__ip_select_ident`** is 3 to 4%. `IP_PMTUDISC_DO` may avoid it; that was not tried.
- **Memory.** Store a token bucket's rate and depth once per kind (48 bytes a scheduler's channel, 32 a session), index
  disclosures by 32-bit node numbers, and move a session's switch and queue state to side tables.
