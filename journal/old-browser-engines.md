# The page in televisions' engines

**Problem.** The page needed Chromium 103 to play and 141 to use fog nodes. Samsung's and LG's sets of 2020 to 2024 have
68 to 108, and RDK's WPE lacks WebAssembly SIMD. The plan needs 90% of the viewers on fog nodes, and big screens have most of
the viewing time.

**Decision.** There is one module, for the first version of WebAssembly, and one bundle, for Chromium 69. An engine without
`RTCRtpScriptTransform` receives on its data channel. Node.js runs the same module over UDP.

## No exceptions

Two modules, one for old engines, would double the slowest build step, and the old one would still have to survive a
malformed message. So nothing that a peer or a later `cluster.json` sends may throw.

- protozero's reader throws, and has no other mode. `wire/field_reader.h` replaces it in 60 lines. The writer stays.
- With `-fignore-exceptions`, a `throw` reports its message and traps. That is what the last `catch` did before. The
  module's own exception runtime, 110 lines, is gone, and it shrank from 1,155 to 1,096 KB.
- Node.js 8 rejected two `i32.extend8_s` instructions in Debian's compiled `std::string`. Debian's Binaryen 108 cannot lower
  them, and npm's would be a further large dependency. One explicit instantiation makes the linker prefer our copy.
- Node.js 8 does not detach the old buffer when the memory grows. A cached view that was renewed at length 0 therefore wrote
  each input into dead memory.

## The erasure kernel

The first guess was that losing SIMD costs a factor of five, as a table of all 65,536 products would: one lookup per
product. Turning the table around avoids that. For each source, it holds the products of a byte with eight targets'
coefficients in one 64-bit word, and is built from ISA-L's nibble tables with 256 XORs.

| Microseconds for 20 sources of 1,360 bytes, natively, single runs | 1 target | 4 | 10 | 20 |
|---|---|---|---|---|
| Byte swizzles (SSSE3) | 2 | 11 | 35 | 63 |
| Packed tables | 17 | 14 | 29 | 69 |

In Chromium it has 3.8% of the worker's samples, against 3% before. The portable library uses it too.

## Data channels

Chromium 86 to 140 could read the Opus tracks through `createEncodedStreams`, with unchanged nodes. A prototype added 45
points of a core to hls.js in Chromium 87, against 19 with data channels, so that path was not kept.

| Question | Chosen | Rejected |
|---|---|---|
| Accounting | A fourth `Transport`, whose 60 bytes every pacer and the ledger charge in advance | Charging the excess afterwards, as for AES-GCM's 6 bytes: admission would not see 3% |
| Lost messages | A FORWARD TSN of its own, when an acknowledgement shows a loss | One in every 64th packet: 8 further bytes to allow for in every packet |
| Header compression | None, so the page passes each message on as it is | That of RTP saves 3 bytes, which SCTP's padding often takes back |
| A fog node's slots | Sized for data channels while it has one such subscriber | Exact counts for each kind. They would gain up to 3% of the browsers' slots in a mixed audience |

Without FORWARD TSN, at 2% loss, Chromium 87 needed three new connections to an edge in 24 s. Chromium 102 needed none.

The node computes CRC32c with Boost's byte table, and a data channel acknowledges every second packet. The simulator sends
those acknowledgements, but charges a data channel's packet the CPU time of an RTP packet, which was not measured.

## WebKit deadlocked at the first seek

In WebKitGTK, 13 of 23 loads froze, with the worker inside `new WebSocket`. That was a wrong lead: the worker waited for the
main thread, which was blocked in GStreamer. The second guess, the change of `playbackRate`, was also wrong: 2 of 12 loads
froze without it. None of 12 froze without the first seek.

The timeline started at exactly 1 s. WebKit then already feeds those samples to its decoders for the position 0, and the
seek races with their setup. WPE's tracker has [such a hang](https://github.com/WebPlatformForEmbedded/WPEWebKit/issues/1367).
With a start at 2 s, nothing flows before the seek, and none of 18 loads froze. The page now starts at 3 s.

## CPU time

`measure_web_engines.py` runs the page beside hls.js, with both videos paused. [results.md](../docs/results.md#cpu-time-on-devices)
has the totals. **Both targets are missed.**

| Percent of a core, one sample | hls.js, Chromium 156 | RTP, 156 | Data channels, 156 | Data channels, 87 |
|---|---|---|---|---|
| WebRTC's threads | | 3.1 | 2.7 | 3.7 |
| Network service, and its messages to the renderer | 0.9 | 2.0 | 2.9 | 3.3 |
| Worker | | 5.3 | 4.9 | 5.1 |
| Page | 2.0 | 1.4 | 1.5 | 3.1 |
| Total | 4.6 | 12.6 | 12.9 | 16.1 |

Only 54% of the worker's samples are in our code: AES 13%, SHA-256 6%, Ed25519 6%, the erasure code 4%, the search for start
codes 5% and `memcpy` 3%. The rest is Chromium's delivery of about 420 packets a second. That delivery takes 7 points over all
threads, so a module that cost nothing would still take twice the time of hls.js. 1.2 times needs fewer, larger packets,
which the MTU forbids, or a socket API.

The first trial had found 1.8 times, so we suspected a regression. It is the method. That trial played both videos and left out the decoder's
and the compositor's threads, so both sides also paid for a playing element. Chromium 156, three samples of 10 s each, at a load average of 65 to 90:

| Percent of a core | Page | hls.js | Ratio |
|---|---|---|---|
| 0.3.0, paused | 10.1-11.7 | 3.9-5.0 | 2.3-2.7 |
| 0.4.0, paused | 11.3-15.0 | 4.3-6.3 | 2.4-2.8 |
| 0.4.0, `--playing` | 12.2-14.1 | 5.3-7.2 | 2.0-2.3 |

The trial's hls.js took 8.8 to 11.0, and its page 15.7 to 20.0, so the page's excess was 7 to 9 points then, and is 7 now. WebRTC's thread and the
network service's messages alone take 5 points, or nearly all of hls.js. The worker has no periodic work besides the player's tick and four statuses a second.

In Chromium 87, each datagram passes through the page. Batches of 8 ms, with arrival times, took the worker from 5.1-5.5 to
4.2-4.5 points, but the total only from 16.1, 16.1 and 17.5 to 15.3, 15.9 and 16.9. On loopback a chunk's packets arrive
together, so a real network would gain less. That was not worth 60 lines and the delay, and was dropped.

So a television should prefer UDP. The service for Node.js takes 4.0 to 4.7 points, and leaves demultiplexing to the set's own player.

## What remains

- A real set. Whether its engine enables WebRTC, and plays progressive MPEG-TS from loopback, is unknown.
- Tizen's UDP sockets for WebAssembly, which `HostNetwork` could use.
- Chromium 61 to 68 have modules, so they run the page, which was not tested there. An iPhone without any Media Source
  gets a message, although it could play the CDN as `legacy.js` does.
- The gateway mode, in which a home's box serves its other screens.
