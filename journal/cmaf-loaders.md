# Loaders for the broadcaster's own web players

A CMAF stream reached a web player only through `fogrelay play` on the viewer's machine, which no viewer installs. The WebAssembly
module now runs the same `Gateway` and `ObjectStore`, and three small adapters connect hls.js, Shaka Player and dash.js. The rejected
options were estimated, not built.

| Question | Choice | Rejected |
|---|---|---|
| How does a request reach the module? | Each player's plug-in interface, over one `fetch` | A service worker needs no adapter, but controls a page only after a reload or a claim, takes over the app's own, and cannot select a rendition |
| Who requests the CDN? | The page, because the request needs its cookies, and must continue if the module traps | A `CdnProxy` in the module |
| Does the CDN have the same version? | The page keeps the bytes that it has sent, and compares them | The gateway's CRC, which is lost with a trapped module |
| Which URLs? | Only the CDN's hosts and the source's | All hosts: an advertisement with an equal path would get the match's bytes |
| Which of the player's videos is a track? | The playlist's path, or the MPD's representation id, which the source description now has | The order of the bandwidths, which shaka-packager gets wrong |
| A second module for CMAF | No: the gateway adds 25 kB to 413 kB with gzip | Two modules double the link, and the page would download both to detect the format |
| The project's page | Shaka Player for HLS and DASH, in a file of 325 kB with gzip that only a CMAF stream loads | A client of our own; hls.js plus dash.js, which have two configurations for DRM |

A page for MPEG-TS grew by 25 kB of WebAssembly and 0.4 kB of JavaScript.

## Stalls

All from `tests/e2e/measure_cmaf_loaders.py` or the test of the same faults, on a machine with a load of 40 to 160.

| Stall | Cause | Change |
|---|---|---|
| hls.js, 330 ms at `set-rollout 0` | The departure counted as a gap, which leaves playlists current. A blocked reload then waited for the timeout | The departure ends them at once, also in `fogrelay play`. No such stall since |
| hls.js, up to 170 ms in three of four outages, at a delay of 2.7 s | The timeout of 1 to 2 s ignored the buffer | The page reports its buffer four times a second. The CDN takes over 0.8 s before it runs out, but never before the player's part of `cdn_spread_ms` |
| dash.js, under 10 ms at each switch | See below | The tests' source corrects the MPD |

The short stall of dash.js looked harmless, and was a seek over a whole missing segment. shaka-packager 3.4.2 in low-latency mode starts with
the second GOP, and numbers it 1 without a `presentationTimeOffset`. After a switch, dash.js computes the next number from its buffer, and is one
too high. A wrong guess: that FFmpeg had started before the packager's socket was open. Waiting for the socket changed nothing, and neither did
three offsets of the timestamps. The packager also truncates `availabilityStartTime`, so a target of 2.5 s gave true delays of 0.8 to 1.8 s.
The loaders' tests correct both values. The measurement does not trust a player's figure: it looks up each presented frame in the uploads.

Another wrong guess: Shaka Player's `liveSync.targetLatency` is on top of the presentation delay. With both at 2.5 s, the delay grew past 3.5 s.

## Results

3.8 and 0.8 Mbps with two languages, 30 fog nodes, 40 ms of round trip and 1% loss, and a CDN without delay. The p99 from the packager's upload
to the screen is over 20 s before the faults, in seconds, for Chromium and Firefox. Every response equalled the source's object, and the fog nodes'
share was 100.0%. Each cell is one run.

| Player | Default, target 2.6 s, `cenc` | `low_delay`, target 1.6 s, `cbcs` |
|---|---|---|
| hls.js | 2.72, 2.70 | 1.72, 1.74 |
| Shaka Player, HLS | 2.51, 2.42 | 1.36, 1.73 |
| Shaka Player, DASH | 2.63, 2.65 | 1.66, 1.76 |
| dash.js | 2.52, 2.51 | 1.52, 1.52 |

One of these 16 runs had a stall: 412 ms in Firefox with Shaka Player and HLS, during the rollout. Nine further rollouts of that combination had
none, and neither had four later runs of all faults, so its cause is unknown. The players logged 0 to 9 skips in a run, which the CDN replaced. Before the buffer counted, 8 runs with a target of
1.5 s and no fault had a p99 of 1.41 to 1.68 s.

## A test that measured Shaka Player

`test_operators_limit_lowers_the_rendition_in_an_outage` waited for the highest rendition after `destroy()`, and failed with Shaka Player in about half of
the runs. We suspected that the loader left its limit behind. It never did: adaptation was on and `maxBandwidth` was infinite in every run. Shaka Player
measures parts that arrive at the live rate, so its own estimate can stay near the rate that it plays. The test now asserts the restored
configuration for Shaka Player, which is all that the loader controls, and still waits for the switch with hls.js. A second model reviewed that as equally
strict, and added a check that the limit is set before `destroy()`, because the same low estimate could explain the switch down.

## Not done

A segment ends 40 to 100 ms before the module knows of a switch, so a DASH player has already requested the next one of the old rendition. Shaka
Player aborts it, and dash.js downloads it from the CDN, which a narrow line may not carry. Holding back each response's end until the next
keyframe would avoid that. Switches were tested only through the viewer's ceiling, not through an overload or a narrow line.

## MPEG-TS

Audio description is read from the ISO 639 descriptor and DVB's supplementary audio descriptor. The menus treat it as a language of its own, so
a remembered choice does not move between the two.

A segment at a splice point must not change the count, because every packager derives the numbers from a [grid](shared-timeline.md). Delaying an
interval's segment until the splice point needs to know that a keyframe will be there. So a keyframe at a splice point starts the next interval's
segment early, and nothing changes without one. A packager that has lost chunks hides the segment after a splice point, whose start it cannot know.
