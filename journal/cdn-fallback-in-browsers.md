# The pages and the loaders against the CDN alone

The goal: with a CDN, a viewer has video and stalls at most 1 s more than on that CDN alone. Nothing had compared the two, and the tests used one
low-latency source on an unlimited line.

## Results

`tests/e2e/measure_browser_fallback.py` runs two Chromium viewers side by side: the client, and its player without fogrelay. For the MPEG-TS page that
is hls.js, and for the CMAF page Shaka Player with the page's delay. FFmpeg writes whole segments of 2 s, with 4 Mbps and two languages. nginx is the CDN,
without delay. There is one edge and no fog node. The players have their default settings. A stall is any gap of over 250 ms between two frames.

Each cell is one run: the client's stalls, those on the CDN alone, and in brackets how much later its first picture came, in seconds. The runs lasted
25, 15, 10, 950 and 45 s. All viewers had video. **Bold** cells miss the goal.

| Client | Rollout 100 | Rollout 0 | Outage at the start | Outage of 15 minutes | Line of 1.5 times the rate |
|---|---|---|---|---|---|
| MPEG-TS page | 0, 0 (0.1) | 0, 0 (0.8) | 0, 0 (1.0) | **12.3, 1.3** (0.5) | 0, 0 (-0.9) |
| CMAF page | 0, 0 (0.5) | 0, 0 (0.3) | 0, 0 (0.3) | **29.7, 1.2** (0.3) | 0, 0 (1.0) |
| hls.js | 0, 0 (0.3) | 0, 0 (0) | 0, 0 (-0.1) | **4.8, 0.6** (0.2) | 0, 0 (0.7) |
| dash.js | 3.4, 3.3 (0.3) | 2.4, 2.1 (0.2) | **1.9, 0** (-1.6) | **10.1, 4.2** (0.3) | 5.0, 10.6 (0.6) |
| Shaka Player, HLS | 0, 0 (1.0) | 0, 0 (0.4) | 0, 0 (-0.1) | **4.7, 0.3** (0.8) | 0, 0 (0.2) |
| Shaka Player, DASH | 0, 1.2 (-0.4) | 0, 0 (0) | 0, 0 (0.1) | **4.2, 3.1** (0.1) | **9.1, 0** (-0.1) |

- **The long outage is not a clean measurement.** Its twelve browsers shared four cores with other tests, and the machine's load rose to 250. At the start
  of the outage only the MPEG-TS page stalled, for 1.3 s, and all clients returned at its end. The listed stalls in between are gaps of 0.3 to 0.5 s, but the
  tool prints only the first eight. Every client had more of them than its partner, so a client in an outage takes more CPU time, or blocks its
  page. Its repeated WebRTC connections are a guess that we did not test. Repeat these cells on idle cores.
- **dash.js** stalls for about 2 s in its first 15 s with this MPD, with or without the loader. In the outage at the start, the loader only forwarded requests.
- **Shaka Player with DASH** has under 4 s of buffer with this MPD. On the narrow line its join cost 73 skips here, and 0.9 s of stall in another run.

## A narrow line

A player starts three segments behind, and on a line of 1.5 times the rate it needs 12 s to catch up. A stream beside those downloads starves them.

| Attempt | Stalls in 75 s, or in 40 to 45 s for the last two |
|---|---|
| Join at once, and leave by the native gateway's `SubscriptionPolicy` | hls.js 7.8 s, Shaka Player 14 and 16 s, the CMAF page 13 s. The player notices the narrow line only by its losses, and returned before the buffer had recovered |
| Also delay each join until no download with a known length is in progress (`JoinGate`) | 0 to 0.5 s in four runs. The first join always failed, because the policy saw one more download |
| Also hide from the policy a download that began before the first chunk (chosen) | 0, 0, 0 and 0.9 s. Three of four first joins held |

The native gateway limits the rate of its downloads during a join. A page cannot, because the browser reads ahead of it. Holding the player's
requests until the stream arrives was not built: it spends the buffer that the overlap needs.

The gate ignores downloads of under 100 ms, because the parts of a low-latency stream would otherwise keep it closed on any line. It never closes
for a viewer who only waits for admission, since that would lose its position in the queue. **Cost:** on a narrow line the viewer joins 8 to 25 s
later, and a suspended viewer learns of the match's end or of a revocation only when it returns.

## The MPEG-TS page in an outage

The page has 0.3 s of buffer, so every moment of detection is a stall. With all edges killed, 0.4.0 stood still for 2.5 s, and a new page had its
first picture 3.4 s after hls.js alone.

| Option | Result |
|---|---|
| Change after a time without chunks | Not built. A failover of the origin would send all viewers to a CDN whose packager has stalled too, and show them old video |
| Change once no edge answers (`player_edges_silent`) | Not built alone. A short fault of the viewer's Wi-Fi looks the same, and the change discards the replay and needs a new keyframe |
| Change once no edge answers and the CDN's playlist does (chosen) | 0.9 and 1.2 s |
| The same rule for a new page | Failed: an edge counts as silent only after requests on an open connection |
| A new page changes after 0.7 s without any answer (chosen) | 0.7 s after hls.js alone. On a long path a page can show the CDN for a moment |

The viewer's part of `cdn_spread_ms` still applies, as a lower bound and not as an addition. A second video element that plays the CDN in standby
would remove the stall, but would carry the stream twice.

## The CMAF page without a CDN

The page waited for 2.5 s after its first chunk, and for 6 s after a failed start. The segments from before the join do not exist there.

- Waiting by the age of the first chunk failed. The audio of that segment starts 0.2 s before its keyframe, so the viewer lacks it.
- A seek to the live position after a failure did nothing, because Shaka Player's `load` had not finished.
- Settings that a response filter makes come too late: `load` works on a copy. The page now writes the delay into the manifest.

The page now loads at once, repeats a failed start every 0.3 s, and starts a low-latency stream at a delay of 1.2 s.

| Source | First picture after the navigation |
|---|---|
| Low-Latency HLS | 1.1 to 1.9 s |
| Low-latency DASH with leading audio | 3.6 to 4.0 s |
| Whole segments of 2 s | 3.8 to 4.7 s |

Four of those 16 starts took 7 to 9 s instead. We then stopped counting the first seek as progress, which would explain them, but did not measure again.
To reach 3 s, the origin would have to send a segment's audio after its keyframe.

## What remains

A whole segment arrives at its own pace, so it is up to its duration later than on the CDN. A player with three segments has room for that. FFmpeg's
MPD suggests one, with which Shaka Player and dash.js also stall on the CDN alone, and with a loader they can stall once more, for up to 2 s.
