# Low-Latency HLS against the specification

**Decision.** `HlsPlaylist` ends a segment whenever the next part would break a duration rule, and the
target duration is fixed by the first playlist response. A checker that shares no code with the server
follows the playlist's versions in every HLS unit test.

## Problem

The output had been written from memory and tried with two clients. It was then read against
draft-pantos-hls-rfc8216bis-22: sections 3, 6.2.1 and 6.2.2 and most of Appendix B.1 in full or in
verbatim excerpts, and the low-latency tags and directives in excerpts.

| Rule | Deviation | Now |
|---|---|---|
| 6.2.1: the target duration must not change | It grew with the keyframe interval | Later long intervals are split |
| 4.4.4.9: a part has at least 85% of the part target, unless independent or last | Broken at 5 and 8 frames per second, and by dropped frames | A short part ends its segment |
| 6.2.2: a removal leaves three target durations | The incomplete segment was counted | Only complete segments count |
| 6.2.5.2: 400 for a part beyond the Advance Part Limit | The request blocked | 400 |
| 6.2.1: a new part within one part target | 231 to 402 ms apart, against 334 | Not met. A target of 402 ms would make 333 ms parts too short, and no packager can publish media that has not arrived |
| B.1: HTTP/2, gzip | Absent | Not met. Browsers speak HTTP/2 only over TLS, and a player on a home network has no certificate |

Retention fell from 11 to 7 target durations, which the availability rule allows. The checker requests
every resource that the rule still covers. Its own test plants 20 faults, and expects the right rule for each.

## A keyframe interval that grows

| Option | Verdict |
|---|---|
| End the playlist and start another | Not built. Every client but the page would stop. |
| Split at the known target | Chosen. A playing client is unaffected. With the interval going from 1 to 10 s, a new hls.js client showed its first frame after 0.3 to 6.5 s in six tries, and none within 8.3 s in the seventh: it waits for a keyframe. |

## Other clients

On the match clock, GStreamer 1.28 decoded 863 frames in 30 s and FFmpeg 9.0 840 in 28 s. Shaka Player 5.3
used blocking reloads, showed frames at a median age of 1.1 s, and continued after a skip, without an error.

## Other streams

26 encoder configurations were played through both engines. Besides [open GOPs](open-gop.md), they found:

- AAC with channel configuration 0 (FFmpeg's `5.1(side)`) made the whole HLS output undecodable. That
  audio is now omitted, with a message.
- With AC-3 first and AAC second, HLS had no sound. AAC is now preferred.
- MPEG-2 video, intra refresh, a radio service as the first program, and HEVC without a decoder gave
  "playback did not start" or an error code. Each now names its cause.
