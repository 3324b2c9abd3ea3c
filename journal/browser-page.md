# The page around the WebAssembly player

**Decision.** No datagram passes through the page's thread. The page only creates connections and appends media, driven
by the worker's messages and not by timers. It prompts garbage collection, and shows the first picture before its buffer is full.

## Where datagrams are sent

The first version received in the worker, and sent through the page, which works in more browser versions. But a closed
tab could not say that it left, since the page never runs again after `pagehide`. Closing the tab is how most viewers
leave, and each would hold 20 slots for the grace period.

| Option | Verdict |
|---|---|
| Servers treat the DTLS alert as a leave | Rejected: the driver also closes connections during an outage, when the grace period must hold. |
| Transfer each data channel to the worker, and block `pagehide` for 30 ms | Chosen. In both browsers, after navigating away and after closing the tab, the edge and all fog nodes had freed the viewer within 2 s. |

## Chromium's limit of 500 connections

Closed connections count until they are collected, and a page with a small heap seldom collects. A loop that creates and
closes them failed at exactly 500. A `FinalizationRegistry` now counts the uncollected ones, and above 100 the page
allocates 128 MiB that it never touches. The same loop then reached 1,000, with 13 such allocations. Reusing
connections through ICE restarts was not built.

## The first picture

At a 40 ms round trip and a load average of 100, a trace showed the first segment at 1,417 ms and the first picture at
1,883 ms. The page waited for 0.3 s of buffer before it sought to the media, and creating 15 connections at once had
blocked its thread for about 300 ms. It now seeks at once and holds the picture with a playback rate of 0, and creates
connections one at a time. The two changes were not measured separately. On an idle machine, 60 loads took 0.93 to
1.61 s, depending on where in the keyframe interval they began.

A start from an old keyframe began 1.0 s behind the camera, and took 5 s at the rate 1.1 to reach 0.53 s. In its first
2 s the controller now seeks at an excess of 0.4 s. Firefox's larger buffer of 0.7 s applies only if the video has
B-frames, which gives it the same 0.5 s on the match clock, where the native player's page has 1.1 s at p99.

## CPU time

With the video paused, so that the page does everything but decode, Chromium uses 12.2, 12.9 and 14.1% of a core on an
idle machine, and Firefox 22.6, 25.2 and 26.7%. The target was 15%. By thread, in percent of a core, on a busy machine:

| Thread | Chromium | Firefox |
|---|---|---|
| The worker | 6.8 | 5.3 |
| The page | 3.6 | 4.0 |
| Sockets, SRTP and the messages between processes | 10.2 | 6.3 |
| Audio call, audio graph and timers | 0 | 10.2 |

Firefox appears to render silence for each nominal audio track. Stopping the track changed nothing (11.7 in the last
row).

Firefox's profiler confirmed that: `NetEqImpl::GetAudio` runs every 10 ms for each connection, and its WebRTC thread
handles over 1,000 timers a second. To find the floor, a bare page only counted 335 messages a second from Chromium, on
20 connections. Three alternating runs, at a load average of 45 to 74:

| In Firefox | Percent of a core |
|---|---|
| Our page | 35.5, 33.3, 30.2 |
| Of that, the worker and the page's thread, which run all our code | 12.6, 11.5, 10.7 |
| The bare page with audio tracks. Its socket threads cost three times ours, so this overstates the floor | 40.2, 42.2, 41.3 |
| The bare page with data channels | 12.7, 15.9, 11.8 |

So about two thirds remain without any code of ours, which is 15 to 17% on an idle machine. In single runs,
`track.enabled = false` changed nothing, and passing one silent Opus frame to the decoder raised the audio graph from 8
to 13%. Data channels would save an estimated 10 points of the 33, and still miss the target, for 3.8% of
[wire overhead](browser-transport.md#the-carrier). The next things to try are a video track, which Firefox does not
poll, and fewer connections with several stripes each.

## The link of `fogrelay up`

With `--host`, the page must be reachable from other devices, and it needs a token. A token endpoint on that address
would give the stream to the whole network, and one token in the URL would make all viewers one account. So the site has
a path of 80 secret bits, derived from the token key, and issues each page a token of its own.

A Content-Security-Policy was removed again: it blocked WebDriver's scripts in Firefox, and the page writes only text.

## Soak

Each browser ran twice for 30 minutes, the second third in a hidden tab, while a fog node in use died every 2 s. No run
skipped a chunk, and the WebAssembly memory stayed under 2.7 MB. Between the runs, the worker began to cancel the RTP
reader of a closed connection.

| Run | Connections started | Private memory after 1 and 30 minutes |
|---|---|---|
| Chromium, first | 3,796 | 339 and 357 MiB |
| Chromium, second | 3,860 | 334 and 344 MiB |
| Firefox, first | 4,030 | 496 and 649 MiB |
| Firefox, second | 2,192 | 507 and 583 MiB |

Firefox grows by 35 to 40 KiB per connection in both runs, so the readers were a wrong guess. Over half of that is in
its socket process, which had 30 MiB after 570 connections and 75 MiB after 2,700.

The leak is Firefox's. A bare page that only connects and closes grew by 34 KiB per connection between the 1,400th and
the 3,200th, 19 of them in the socket process, although every object was finalized. The worker, the transform and the
transferred channel made no difference. Nor did the socket process stop growing with a certificate per connection, a
stopped transceiver, a temporary `iframe`, or a peer that never answers.

The number of connections was ours. The player repeats its leave to a silent node for the grace period, and the driver
opened a connection for that every 6 s, which no NAT would have passed. It now waits for a new introduction. Nodes that
need none still get these attempts.

| Firefox, no skip in any run | Deaths | Connections | MiB after 1 minute and at the end |
|---|---|---|---|
| No churn, 20 minutes | 0 | 19 after 15 minutes | 496 and 481 |
| Before | 900 | 3,889 | 476 and 648 |
| After | 1,200 | 1,713 | 472 and 572 |
| After; many of the dead nodes probably served only the native player | 900 | 473 | 501 and 506 |

## Connections on a slow device

With less than a core, a test found the page at 5 fog stripes after 30 s. The page opens connections in turn, but each
source had 1.44 s from its grant. The later ones failed, and their path class counted as unreachable. Each answer now
restarts the timeout of the others. With 300 ms added to each setup, 95% from fog nodes took 7 and 16 s and 34 and 47
connections before, and 6 and 7 s and 21 and 22 connections after. Of 60 random schedules with only browsers, the same
one fails before and after both changes to connections. On cores that also starve the fog nodes, 95% can still take
over 30 s. The cause of that was not isolated, and those tests run alone.

## A stale cluster description

The example's test failed in 5 of 75 runs. It replaced `cluster.json` within a second, so the revalidation of
`cache: "no-cache"` got 304, as every later reload would have. A rollback to an older file has the same effect. The page
now uses `no-store`, and the test gives all versions one modification time.

## A closed connection stopped the queue

The page sets up one connection at a time. A browser never settles the pending operations of a closed
`RTCPeerConnection`, so closing one during its setup blocked every later one, and the viewer stayed on an edge for good.
The usual cause was a replacement for a slow handshake, cancelled when the first connection opened. The test that
unblocks UDP failed in 7 of 52 runs on a busy machine, and in none of 48 once closing a connection ended its setup.
A wrong NAT type was the first guess; a time series of the connection attempts showed that none of them ever opened.

## On an overloaded machine

The runs behind NATs were repeated at three loads of the 32 cores. None skipped a chunk, and each had at least 97.0% of
its bytes from fog nodes.

| Load average | Camera to screen at p99: Chromium | Firefox | First picture in Chromium, 10 loads |
|---|---|---|---|
| About 50 | 629 to 686 ms | 659 to 677 ms | |
| 37 to 54, on a later build | 653 to 761 ms | 600 to 923 ms | 1.06 to 2.33 s; one over 2 s |
| Up to 160, on that build | 727 to 1,067 ms | 1,330 to 1,770 ms | 1.25 to 2.65 s |
