# Floors that survive a change of the random trajectory

## Problem

Shortening a message by 2 bytes put `heavy-churn` and `full-homes` below their floors, and `many-sites-down` passed with
no margin. `players.carried` is a minimum over the run, and each floor rested on one seed.

## Measurement

A seed also draws the population, so the spread between seeds overstates what a code change can do. Each seed was
therefore run four times at commit `9b24860`, with the bitrate lowered by up to 0.3%.

| Scenario | Seeds 1 to 9 | Deviation within a seed | Seeds in the test | Mean | Its deviation | Floor | Old floor, and seed 1's mean |
|---|---|---|---|---|---|---|---|
| `heavy-churn` | 251-290 | 2.7 | 3 | 269.5 | 1.5 | 264 | 256 of 263.5 |
| `full-homes` | 362-383 | 4.4 | 3 | 365.8 | 2.5 | 358 | 369 of 369 |
| `many-sites-down` | 73-87 | 6.7 | 8 | 80.6 | 2.4 | 73 | 87 of 87 |

Two of the old floors were at the mean, so about every second harmless change would have failed them. Each new floor is
2% or three standard deviations below the mean, whichever is more. `many-sites-down` therefore detects only a loss of
about 10%; its one real regression cost 20%. Its floor for `skip_free_fraction` rose from 0.96 to 0.968. Every seed must
keep every promise. The additional runs cost about 6 CPU minutes.

`many-sites-down` has since risen to between 93 and 96 on all eight seeds, and its floor is 87 again.

## Three more scenarios, for 0.4.0

New messages between origins and edges moved every trajectory, and three floors of one seed failed. To tell a regression from
that, both programs ran the same seeds (`players.carried`):

| Scenario | Seeds | Mean of 0.3.0 | Mean at `a6644dda` | Seed 1: 0.3.0, then | Old floor | New floor, on the mean of |
|---|---|---|---|---|---|---|
| `edge-only-surge` | 16 | 480.8 | 478.8 | 494, 482 | 485 | 471, seeds 1 to 6 |
| `edge-misses-chunks` | 8 | 34.0 | 33.9 | 33, 31 | 32 | 33, seeds 1 to 8 |
| `lone-edge-jitter` | 8 | 37.0 | 36.75 | 37, 35 | 36 | 36, seeds 1 to 8 |

One seed of `edge-only-surge` differs by up to 31 viewers between the two programs, in either direction, and its old floor was above
the mean of 0.3.0 itself. Each new floor keeps the old distance from what 0.3.0 carries on those seeds (480.8, 34 and 37): 2%, or one
viewer. Every seed must now keep every promise.

## What did not help

- The mean of `carried` over the timeline is steadier (1.1, 1.9 and 0.6 within a seed). But in `many-sites-down` it
  also responds a tenth as much, so it detects no more.
- `--bitrate-scale 0.999` is not a small change: any value but 1 selects another playout deadline and stripe layout.
  It hardly moved the first two scenarios, whose deviations come from it, but raised `many-sites-down` to 94-96. That
  one was measured again with `bitrate_kbps` from 3,997 to 4,000.

