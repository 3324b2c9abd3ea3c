# Lossless packing of chunks

**Decision.** `pack_chunks` stays off by default. It pays only for a stream that is padded, and the
padding vanishes when the picture gets hard, which is when capacity is needed.

## Problem

The supply has no slack, so 1% fewer bytes is 1% more viewers. An early probe found that zstd level 1
saved 6.1% of a constant-rate transport stream with 4.2% null packets. Is that typical, and can
admission rely on it?

## Method

`build/bin/packing_benchmark FILE...` passes a file through the origin's scanner, chunker and
sealer, with and without packing, opens every chunk, and compares it with the input. It counts wire
bytes: 20 stripes with their IP, UDP and stripe headers.

No football footage was available. The sources are two camera clips from Debian packages:
`cockatoo.mp4` (python3-imageio, hand-held, 14 s, looped) and `vtest.avi` (opencv-doc, a fixed camera
on pedestrians). Both are already compressed, so they are easier than a camera feed. Each was encoded
as 28 s of 1280x720 at 30 frames per second, a keyframe every second, with pink noise as 128 kbit/s
AAC, by FFmpeg 5.1 with x264 `veryfast`:

| Mode | Options |
|---|---|
| CBR, null packets | `-b:v 3550k -maxrate 3550k -bufsize 1775k -muxrate 4000k` |
| CBR, filler data | `-tune zerolatency -b:v 3700k -maxrate 3700k -bufsize 900k -nal-hrd cbr` |
| VBR | `-b:v 3700k -maxrate 6000k -bufsize 6000k`; for HEVC, x265 `ultrafast` with `-b:v 3700k` |
| Capped quality, null packets | `-crf 23 -maxrate 3550k -bufsize 1775k -muxrate 4000k` |

## Results

The worst window is 38 consecutive chunks, which is the 2 s playout deadline at 4 Mbps.

| Stream | Mbps | Null packets | Wire bytes saved | In the worst window |
|---|---|---|---|---|
| cockatoo, VBR | 4.0 | 0 | 0.9% | 0.6% |
| vtest, VBR | 4.1 | 0 | 1.1% | 0.7% |
| vtest, HEVC VBR | 2.8 | 0 | 1.7% | 1.1% |
| cockatoo, CBR with filler | 4.0 | 0 | 1.1% | 0.6% |
| vtest, CBR with filler | 2.7 | 0 | 3.9% | 1.5% |
| cockatoo, CBR with nulls | 4.0 | 4.2% | 5.1% | 0.7% |
| vtest, CBR with nulls | 4.0 | 14.8% | 15.4% | 8.2% |
| cockatoo, capped quality | 4.0 | 54.0% | 54.4% | 48.9% |
| vtest, capped quality | 4.0 | 58.7% | 58.8% | 45.0% |
| The match clock | 3.9 | 0 | 8.7% | 5.9% |

Two vtest encodes stayed well below their target rate; the table gives the rate that they reached.

Over four runs, sealing a chunk took 37 to 58 µs plain and 53 to 118 µs packed. Opening one took 5 to
8 µs plain, and 5 to 11 µs packed (17 to 21 µs for the match clock). Neither matters at 18 chunks a
second.

A running cluster agrees (one edge, no fog nodes, two players, 16 s, one run each, no skip). Edge
wire bytes per byte played:

| Stream | Plain | Packed |
|---|---|---|
| cockatoo, VBR | 1.034 | 1.025 |
| cockatoo, CBR with nulls | 1.034 | 0.988 |
| vtest, capped quality | 1.033 | 0.422 |

## What it means

- The saving is the padding plus about 1%. That 1% is probably the 4-byte packet headers and
  stuffing; coded video does not compress.
- The first figure was misleading. On a stream with the same 4.2% of null packets, the mean saving
  was 5.1% of wire bytes, but for 2 s it was 0.7%. Admitting 5% more viewers would have caused skips.
- So admission ignores the saving: it plans for the greater of the declared rate and the measured
  packed rate. An operator whose encoder guarantees a lower rate can declare it.
- Removing the padding in the muxer gains the same, and needs no setting.
- Packing lets chunk sizes reveal the complexity of the picture through the encryption.

**Turn it on** when the contribution feed is padded and cannot be changed.

## Not built

Chunks are cut before they are packed, so packed datagrams are not full, and the packet rate does not
fall. Cutting after packing would fill them, and would lengthen chunks and delay by the same ratio.
This matters if a much lower rate is declared: capacity planning assumes full datagrams, so with 55%
saved it would, by arithmetic, underestimate the wire rate by about 2%.
