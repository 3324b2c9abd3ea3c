# The 30-minute soak

`tests/e2e/measure_soak.py` exists because the other tests with real processes last seconds, while
content keys rotate every 5 minutes and leases last 15. All runs were on a machine shared with
builds and simulations.

## Seed 1, commit d4b105f: failed

Nine minutes were clean. Then, 600 s after the start, three of four players began to skip every
chunk, 6,855 skips by minute 12, and the run ended on a stopped player at minute 15.

- 600 s is two key rotations, and a player receives the current and the next key at admission.
- The edges had counted only 737 played chunks, so almost no player updates were reaching them.
  Keys are delivered in the replies to those updates.
- In that commit, two fields of `PlayerUpdate` had the same number. Commit 6f198e3 had fixed that
  for another symptom, and added a test of all field numbers.

That this defect caused the skips is inferred, not reproduced in isolation. The first suspect, the
key logic itself, was read and found correct. The lesson: a player can look healthy on fog stripes for
ten minutes while its control traffic is lost.

## Seed 2, commit 6076c40: passed

| Minute | Faults | Skips | Fog % | p50 ms | p99 ms | Max ms | origin MiB | edge MiB | scheduler MiB | fog MiB | play MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 38 | 0 | 100 | 68.8 | 106.7 | 202.8 | 96.2 | 16 | 10.3 | 9.6 | 53.7 |
| 6 | 91 | 0 | 99.9 | 70.4 | 118.2 | 192.5 | 96.4 | 16.3 | 10.3 | 9.6 | 54.4 |
| 9 | 148 | 0 | 100 | 68.5 | 108.2 | 170.2 | 96.5 | 16.7 | 10.3 | 9.6 | 54.3 |
| 12 | 196 | 0 | 99.9 | 68.7 | 110.5 | 180 | 96.5 | 16.7 | 10.3 | 9.6 | 54.1 |
| 15 | 240 | 0 | 100 | 69.7 | 111.9 | 158.7 | 96.2 | 16.4 | 9.9 | 9.2 | 54.2 |
| 18 | 289 | 0 | 100 | 69 | 106.4 | 149.1 | 96.3 | 16.4 | 9.9 | 9.2 | 54.4 |
| 21 | 349 | 0 | 99.9 | 68.6 | 111.9 | 171.8 | 96.3 | 16.5 | 9.9 | 9.2 | 55.3 |
| 24 | 400 | 0 | 99.9 | 68.9 | 124 | 209.8 | 96.3 | 16.5 | 9.9 | 9.2 | 55.2 |
| 27 | 443 | 0 | 100 | 68.6 | 105.5 | 165.3 | 96.3 | 16.3 | 9.9 | 9.2 | 55.5 |
| 30 | 482 | 0 | 100 | 69.1 | 118.4 | 195.1 | 96.4 | 16.3 | 9.9 | 9.2 | 55.1 |

No skip, gap, decoding error or growth.

## Seed 3, commit 434604b: passed

This run includes the deferred tick of [player-cpu.md](player-cpu.md).

| Minute | Faults | Skips | Fog % | p50 ms | p99 ms | Max ms | origin MiB | edge MiB | scheduler MiB | fog MiB | play MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 55 | 0 | 100 | 68.7 | 108.2 | 176.1 | 96.2 | 16.1 | 10.3 | 9.7 | 53.1 |
| 6 | 102 | 0 | 100 | 69.1 | 129.4 | 216.5 | 96.4 | 16.3 | 10.3 | 9.7 | 53.2 |
| 9 | 145 | 0 | 100 | 68.7 | 105.7 | 140.8 | 96.4 | 16.5 | 10.3 | 9.7 | 52.9 |
| 12 | 185 | 0 | 100 | 69.2 | 134 | 199.6 | 96.5 | 16.6 | 10.3 | 9.7 | 53.1 |
| 15 | 229 | 0 | 99.9 | 69 | 108.4 | 179 | 96.5 | 16.6 | 10.3 | 9.7 | 53.6 |
| 18 | 273 | 0 | 99.9 | 69.1 | 113.9 | 182.7 | 96.5 | 16.6 | 10.3 | 9.7 | 53.6 |
| 21 | 330 | 0 | 99.9 | 69 | 116.8 | 195 | 96.5 | 16.7 | 10.3 | 9.7 | 53.8 |
| 24 | 374 | 0 | 100 | 68.3 | 105.6 | 168.9 | 96.5 | 16.7 | 10.3 | 9.7 | 53.5 |
| 27 | 424 | 0 | 100 | 68.6 | 106.1 | 205.2 | 96.5 | 17 | 10.3 | 9.7 | 53.4 |
| 30 | 476 | 0 | 99.9 | 68.3 | 104.2 | 174.3 | 96.5 | 16.8 | 10.3 | 9.7 | 53.8 |

No skip, gap, decoding error or growth.

## A soak beside the tests

The amplification test once failed because a probe received 36 stripes from an edge. A soak on the same machine
had just killed a fog node, the probe had taken its ephemeral port, and an edge feeds a silent node for 7 s. The
packets' sequence number, 11 minutes into a stream, identified the soak. The probes now have their own loopback
address, with the same assertions.

## Seed 5, commit 6fa89b5: passed

The machine also ran the tests and full scenarios in sockets mode. Seed 4 had passed on an earlier commit of that day.

| Minute | Faults | Skips | Fog % | p50 ms | p99 ms | Max ms | origin MiB | edge MiB | scheduler MiB | fog MiB | play MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 34 | 0 | 100 | 69.2 | 106.9 | 194.6 | 97 | 16.9 | 10.8 | 10.1 | 49.1 |
| 6 | 76 | 0 | 100 | 69.1 | 106 | 151.7 | 97.1 | 17.1 | 10.8 | 10.1 | 49.2 |
| 9 | 127 | 0 | 100 | 69 | 116 | 207.1 | 97.1 | 17.3 | 10.8 | 10.1 | 49.6 |
| 12 | 191 | 0 | 100 | 69.3 | 122.7 | 258.6 | 97.2 | 17.4 | 10.8 | 10.1 | 49.5 |
| 15 | 243 | 0 | 100 | 69.5 | 110 | 164.8 | 97.2 | 17.4 | 10.8 | 10.1 | 49.6 |
| 18 | 295 | 0 | 100 | 69.3 | 107.8 | 168.2 | 97.2 | 17.5 | 10.8 | 10.1 | 49.6 |
| 21 | 349 | 0 | 100 | 69.2 | 107.2 | 146.9 | 97.3 | 17.5 | 10.8 | 10.2 | 49.9 |
| 24 | 393 | 0 | 100 | 69.3 | 106.2 | 127.1 | 97.3 | 17.6 | 10.8 | 10.2 | 49.8 |
| 27 | 426 | 0 | 100 | 69.5 | 114.5 | 189.2 | 97.3 | 17.6 | 10.8 | 10.2 | 50 |
| 30 | 483 | 0 | 100 | 69.1 | 105.4 | 218.5 | 97.3 | 17.6 | 10.8 | 10.2 | 50.1 |

No skip, gap, decoding error or growth.
