# Router builds with musl

## Problem

The static node existed for three architectures with glibc. Most cheap routers have MIPS without a floating-point unit, and a static glibc
program loads the host's name service modules, which a router lacks.

## Choice

Zig compiles all five targets from one download, and the portable library already used it. Debian's cross compilers have no musl and no soft-float
MIPS. The four C libraries are compiled from Debian's source packages. `make build` keeps a glibc program for the Debian package, so it needs nothing beyond Debian.

| MIPS program | Bytes | With gzip |
|---|---|---|
| `-Os`, linked without an optimization option, so Zig built a debug libc++ | 3,689,000 | 1,157,000 |
| Linked with `-Os` | 3,564,000 | 1,126,000 |
| `-Oz` and link-time optimization | 2,307,000 | 939,000 |
| Also without the section `.pdr`; not adopted, because it needs another tool | 2,143,000 | 918,000 |
| Linked with `-O2` (**chosen**, see below) | About 2,450,000 | 989,000 |

A position-independent MIPS program did not link. As before, only the 64-bit programs have randomized addresses.

## Cost of a packet

One node forwarded 31 Mbps to 16 native players for 8 s, under `strace -c` and under callgrind. A packet has about 1,400 bytes.

| x86-64 | System calls | Instructions outside the kernel |
|---|---|---|
| The first musl build | 1.07 | 12,000 |
| `SYS_sendmmsg` in place of musl's `sendmmsg` | About 0.3, by subtraction | |
| Linked with `-O2` | | 3,400 |
| The glibc program, all `-O2` | | 2,700 |

We guessed that `-Oz` caused the 12,000. It was Zig's `memmove`, which copies single bytes in a build for size: 39% of the time outside the kernel.
On 64-bit systems, musl implements `sendmmsg` as a loop over `sendmsg`, because its message header differs from the kernel's in padding. Ours is zeroed.

SRTP adds AES-CTR and HMAC-SHA1 in Nettle's portable C. `qemu -singlestep -d exec,nochain` counted 115,500 instructions for 1,350 bytes on MIPS, and
87,800 on x86-64. We did not reduce that. ARMv8's cryptographic instructions would remove most of it, but some routers lack them, and Nettle's
selection at run time needs its own build system.

The rates in the manual assume 20,000 instructions in the kernel, the count of x86-64 for ARM, 1.3 times the native count for MIPS, 0.7 instructions per cycle on a 24Kc, and 1 on an A53.

## Advertising less

A node already lowered its rate once its queue aged for lack of CPU time. By then it had accepted viewers that it could not serve, at each kickoff.

| Option | Verdict |
|---|---|
| A table of CPU models | It would always be incomplete |
| CPU time per sent byte, while it serves | At a low load, wake-ups dominate, so fast machines would start slowly. A surge fills a node before the first sample |
| Encrypt and send 256 packets at the start (**chosen**) | 3 ms here. It gave 531 Mbps natively and 42 Mbps under callgrind, where the node did carry its 31 |

It takes the cost of browsers for all packets, so a MIPS router with only native players offers a fifth of what it could.

## Not tested

qemu 7.2 does not convert the control messages of UDP offload for a big-endian guest, so that test sets `udp_offload = false`. Debian has no procd, UCI or opkg.
