# Measuring and testing match day on small sites

## Problem

The defects of the large run show on ten sites of 200 viewers, and two sites hide them. The experiments were loose scripts, and none was a test.
Three violations of the large run were never traced, because a report named only the time and the node, and that run cannot be repeated.

## The tool

`tools/measure_match_day.py` derives the small scenarios from `match-day-ten-sites.toml`, and not from `million.toml`, whose new keys older binaries reject.
It resizes them itself, because `--scale` keeps the number of sites. With 0.4.0 and seed 1 it reproduces the earlier figures: `cut` lowers 60.8% at a lowest share
of 41%, and `ten-sites-cut` 22.6% at 69%, with a wait of 2.6 s. The `phases` runs have one viewer fewer than before, by rounding, so their trajectories differ.

## The test

| Option | CPU-seconds | Result |
|---|---|---|
| A run with the cut, and one without | About 650 | The second repeats the first 44 s of the first |
| Ten sites at `--scale 0.5` | 150 | Edges of 40 Mbps have their own limit: the wait is 7 to 9 s before and after the fixes |
| One run with the cut, in use | 355 | 0.4.0 misses every limit of `test_ten_sites.py` but that on violations |

A target that is not met has two cases: the level that is reached, and a strict expected failure at the target.

## Evidence for a violation

A full trace takes 35 bytes for each packet, which a million viewers cannot afford. The recorder keeps each player's last 32 events instead, and
retains those around a skip, a withdrawal or a time below the admitted track. Most sessions thus store a few hundred bytes, and none more than 544 events.
The evidence was enough to trace the [narrow lines](bugs/control-traffic-lowers-narrow-lines.md), and to find the switch behind
[the held keyframe](bugs/switch-keeps-earlier-keyframe-held.md). It has none of a server's own state, so it shows that a fog node withdrew a stripe, and not why.
