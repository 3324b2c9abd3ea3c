# The cost of a browser at a server

**Decision.** One DTLS 1.2 handshake of the project's own, on Nettle and libsodium, replaces Mbed TLS in all roles.
Servers encrypt SRTP with AES-GCM, and fog nodes keep the shorter tag. Key exchanges run at the lowest priority.

All figures are from `fogrelay-load` on an 8-core AMD EPYC VM that ran nothing else, unless stated. CPU time is the
whole edge's, and includes delivery on loopback.

## Problem

An edge completed about 300 connections per core and second, and a site's kickoff has 1,500 joins a second. Mbed TLS
2.28 is past its end of life. With 1,000 scripted browsers the benchmark timed out.

## The load generator was at fault

We first blamed its lack of retransmissions. With them, the run still delivered 18 to 39%, while the edge used under one
of three cores. A profile had five sixths of all samples in the generator, mostly in NSS below libsrtp. With a receiver
on OpenSSL and Nettle, the edge of `bb1ba53` serves all 1,000. The unit tests keep libsrtp, as an independent check.

## Roofline of a connection

| Part | µs |
|---|---|
| One X25519 multiplication (measured) | 32 |
| A fresh X25519 key, and an ECDSA signature, in OpenSSL (`openssl speed`) | At most 36, and 22 |
| Hashes and key derivation (estimated) | 10 |
| About 10 datagrams in and 7 out, one at a time (estimated at 3 and 5 µs) | 65 |
| Sum with a shared key and no signature | About 110, or 9,000 a second |

The certificate's key is public, so the signature protects nothing. With the nonce 1, it is one addition modulo the
group order. That would reveal a secret key, and must never be used for one. The handshakes of a process share one
X25519 key, since nothing relies on DTLS for secrecy.

| Option | Outcome |
|---|---|
| OpenSSL on servers, Mbed TLS on routers | Not built. It is two implementations, and keeps the unmaintained one on 1.2 million boxes |
| OpenSSL everywhere | Not built. It adds 4.7 MB to the static program |
| **Own handshake with one cipher suite** | Chosen. The driver already framed records and hellos. OpenSSL's client, Chromium and Firefox check it |

| Three alternating runs | `bb1ba53` | Now |
|---|---|---|
| Connections per core and second (`handshake`; offered 250 and 3,000 a second) | 301, 295, 307 | 5,143, 5,329, 4,865 |
| Browsers with a whole stream per core (`edge --webrtc 1`, 1,000 clients, one thread) | 1,258, 1,298, 1,348 | 1,550, 1,681, 1,594 |
| Static fog node, MB | 3.47 | 3.01 |
| Its resident MiB with 175 browsers (one run of `bb1ba53`) | 4.42 | 4.00 |

A connection takes 195 µs, against the roofline's 110. A whole join, with its channel and token, takes 290 µs.

## AES-GCM

| µs per stripe packet | | State |
|---|---|---|
| Counter mode and HMAC-SHA1, Nettle | 1.20, of which SHA-1 0.87 | 0.5 KiB |
| AES-256-GCM, libsodium | 0.82 | 0.5 KiB |
| AES-128-GCM, Nettle | 0.66 | 4.2 KiB |
| **AES-128-GCM, OpenSSL** | 0.48 | Not measured |

By itself it raised one pair of runs from 1,364 to 1,772 viewers per core; native players reach 3,939. Its tag is 6
bytes longer, which is 0.43%. Edges send 6% of the bytes, so that costs about one viewer in 4,000; at fog nodes it would
cost ten. The driver charges these bytes to the pacer afterwards, as it does its acknowledgements.

## Past the handshake rate

`kickoff --webrtc 1`, with the edge on one core. Single runs, in answered joins a second:

| Offered | Shedding after the cookie, at 200 ms of backlog | Before the cookie, at 20 ms, and with AES-GCM |
|---|---|---|
| 3,000 | | 2,982 |
| 4,500 | 2,662 | 3,441 |
| 7,000 | 1,941 | 2,018 |
| 2,000, while 400 watch | 2,008 | 2,000 |
| 4,500, while 400 watch | 1,325 | 2,998 |

With a long backlog, browsers repeat their flights, and the pending handshakes push everybody into cookies. The rate
still falls at twice the capacity: ICE checks and repeated hellos are not free, and the generator is near its own limit
there. The viewers got every stripe in all runs, but their p99 delay rose from 10 to 65 ms in the last row. The channel
handshake and the token check still run on the thread that sends the stream. Moving them is the next step.

With three cores and 400 viewers, 1,500 joins a second were answered in 36 ms at p99, on 0.87 cores. `bb1ba53` answered
716 of them, on 2.8. At 4,500 a second, the edge's thread is at its limit, and four runs answered 4,505, 2,196, 1,772 and
4,464, with the viewers' p99 delay at 9, 117, 152 and 14 ms. The shedding watches only the key exchanges, not that thread.

## WebSockets

TLS handshakes ran on the edge's thread, and were limited to 200 a second. They now run on four threads of the lowest
priority. On a loaded host whose OpenSSL configuration prefers P-384, `openssl s_time` completed about 300 a second
with one thread and 730 with four. Each took 4 ms, of which 0.4 ms on the edge's thread. X25519 was not measured.
