# A loopback URL, and a library for other systems

**Problem.** By estimate, 15% of an audience could use fog nodes, and the plan needs 90%. The library ran only on Linux,
loaded 5.6 MB of other libraries, blocked its caller, and gave out only MPEG-TS, which AVPlayer does not take.

**Decision.** `fogrelay_start_player` runs the unchanged role on one thread, with a driver on Boost.Asio
(`drivers/portable`), and serves a loopback URL. A wrapper then passes a few strings and needs no media code.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Driver | A second, small one for clients | Porting `drivers/posix`: its batching, offload and threads serve gigabits |
| HTTP | Beast's parser on the player's thread | `drivers/http`: it needs OpenSSL, nghttp2, Boost.URL and a thread |
| Access | A random path. Manifests get it inserted into absolute paths | A header or cookie, which each media player sets differently |
| A missing CMAF object | A redirect, behind `CdnForwarder` | The proxy of `fogrelay play`: it needs curl and TLS. The cost is that a begun response cannot be continued |
| Ciphers | Mbed TLS and libsodium from source; Nettle in the Linux package | OpenSSL (4.7 MB). Nettle everywhere: the LGPL complicates static linking |
| MP4 | The page's writer, as a second definition of `Mp4Fragmenter` | FFmpeg |

Asio's reactor registers a socket for good, so each datagram would wake the thread even while the role
[defers input](deferred-input.md). The UDP socket therefore belongs to a context that never runs, and a second handle
registers it only when needed. Windows has no arrival timestamps here, so it does not defer.

## CPU time

Percent of a core at 4 Mbps from 30 fog nodes, with FFmpeg reading the HLS, on a busy machine. The last four rows ran side
by side, three times 10 s. The first two are single runs under `perf`.

| Build | Percent |
|---|---|
| Portable, with ISA-L's scalar code | 3.69 |
| With the page's SIMD kernel, translated by SIMDe | 1.73 |
| The same build | 1.60-1.66 |
| With `-O2` for the files that touch each byte (53 KB more) | 1.54-1.60 |
| Linux package: SHA and AES instructions, and `-O2` throughout | 1.06-1.12 |
| `fogrelay_run_player`, without HLS | 0.81-0.84 |

A wrong guess was that the erasure code matters only in repairs: it took over half of the time. SHA-256 in software now
has 17% of the samples, the erasure code 7%, AES 7% and Ed25519 8%. A [scalar kernel](old-browser-engines.md#the-erasure-kernel)
of the same speed later replaced the SIMD one, and with it SIMDe, SSSE3 and NEON.

### The processor's instructions

Neither Mbed TLS 2.28 nor libsodium 1.0.18 has SHA-256 with x86's or ARM's instructions, and Mbed TLS calls a function for each AES
block. `cipher_instructions.cpp` has both for x86-64 and ARM64, and tests the processor first. A unit test compares them with Nettle. The ARM64
code was run once, under qemu, against Python's SHA-256 and Mbed TLS, and CI only compiles it.

`measure_portable_library.py` runs builds side by side, three times 10 s. The machine's load changes the figures more than any of these steps.

| Percent of a core | Load average, of 32 cores | Before | After |
|---|---|---|---|
| The instructions | 105 | 1.28-1.35 | 1.05-1.12 |
| And `memchr` for start codes, bulk copies without emulation prevention, and no poll after a timeout | 49 | 1.14-1.21 | 0.94-0.96 |

The second row's three changes are together under 5%, which these runs cannot separate. The profile is now flat: Ed25519 has 12%, the erasure
code 9%, copies 5%, SHA-256 and AES 6%, and the kernel 20%, for about 40 wake-ups a second.

## One MP4 writer

The servers' writer, which used FFmpeg, is deleted. The remaining one read the bit depths from a field that FFmpeg's parser fills with its own
enumeration, so it now reads them from the sequence parameter set. No test had to change.

## Size

| Windows DLL | MB |
|---|---|
| First build | 2.67 |
| Only without a section for each function | 2.59 |
| Also without `fmt/chrono.h` and fmt's locale, which linked `std::locale` | 2.02 |
| With `-O2` as above | 2.10 |

Link-time optimization crashes mingw's GCC 12. For macOS, Zig ignores `-s`, and `-x` takes the library from 3.1 to 1.8 MB.
The Linux package has 2.4 MB and 1.2 MB of dependencies, so only the portable build meets the target of 2.5 MB.

## What failed

- With libc++ on 64-bit Linux, which Android also has, a duration's count is not `int64_t`. Two calls of `std::max` did not
  compile for musl, although they did for macOS and WebAssembly.
- FFmpeg 5.1 resolves DASH segments against the URL before a redirect. Its HLS demuxer uses the target.
- The first test of a suspension of 20 s expected consecutive frames soon afterwards. The player first plays about 5 s
  that it still gets, and then jumps forward, so the test now requires that jump.

## What remains

1. Build with the NDK and Xcode, and run ExoPlayer, AVPlayer and VLC. The CMake presets, the Swift package and the
   replacement of sockets that iOS reclaims have never run.
2. Move `fogrelay_run_player` to the new driver, which would drop the duplicate TCP client and shrink the Linux package.
3. Move what the page and the library share out of `drivers/wasm` and `apps/wasm_player`.
4. Tests of named sites, of rendition switches and of E-AC-3 through the URL.

## FFmpeg repeats DASH segments

`test_dash_source_plays` once decoded a segment twice. We suspected a stale MPD from the gateway, but FFmpeg 5.1 did the same in six of six runs against the source
alone, once it had reached the end of the live timeline. The test's 150 frames ended just there. It now waits for six segments first, and allows no repeated frame
in place of four. No non-author has reviewed this change.
