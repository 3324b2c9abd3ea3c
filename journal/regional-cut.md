# A power cut that takes whole sites

## Problem

In [the repeat of the large run](million-viewers.md#the-repeat), a cut of 20% made 19.6% of the viewers skip, against 0.3% with 0.4.0, and broke three promises.
A cut takes adjacent nodes, so from five sites on it takes all nodes of a site. The experiments with two or three sites could not show that.

Figures are from the simulator with the servers' CPU time, one run each. Unless stated, the scenario is `regional-20` of `tools/measure_match_day.py`: 1,000 viewers at six sites, and a cut that spreads over 2 s from
a given time after a keyframe, its *phase*. To compare variants on the same state, a temporary build forked the simulator 0.3 s before that keyframe. Only figures in one table compare. A site has about 17 nodes, so single runs differ by a point or two.

## The limit

A player that has released the keyframe needs the rest of the interval. If its site loses all nodes evenly from phase 0, that is 1 s of its stream, and from phase 0.4 it is 0.64 s. Its edge can send about 0.2 s of each player's stream before the deadlines.
The site's nodes send no substitutes, because they fail too. From phase 0.8 the deficit is 0.36 s, and from 1.2 it is 0.16 s.
A player notices a silent node after 0.35 s. A hold of 0.5 s therefore ends before any evidence exists, for exactly the phases whose deficit no edge can send. **No rule can keep that hold without these skips.**

## What each change gained

Viewers that skip, in percent. The first three columns have ten sites of 100 viewers.

| Variant | Phase 0 | 0.4 | 1.2 | Six sites: 0 | 0.8 | 1.6 | Mean |
|---|---|---|---|---|---|---|---|
| 0.4.0, with a state of its own | 3.1 | 11.3 | 2.4 | 1.7 | 0.7 | 0.4 | 3.3 |
| Before | 4.5 | 5.4 | 8.6 | 6.2 | 8.7 | 3.4 | 6.1 |
| Offers to all players in any surge, as in 0.4.0 | 8.3 | 5.5 | 1.3 | 5.9 | 2.3 | 0.4 | 4.0 |
| That, and the hold of 1.2 s | 1.3 | 6.9 | 0.6 | 0.3 | 0.1 | 0.4 | 1.6 |
| Those, and the lowest rendition first | 2.5 | 3.5 | 1.0 | 0.5 | 0.2 | 0.4 | 1.3 |
| The short hold, the lowest rendition first, and an offer to each player that lacks four stripes | 4.9 | 4.8 | 1.5 | 5.8 | 1.1 | 1.0 | 3.2 |

Early offers fix the late phases, and only the long hold fixes the early ones. The hold by itself gained nothing (12.3 to 11.6%), because the offers came after it had ended: edges granted stripes until their queue was 1 s long, and the players counted as complete.

| Six sites, with the lowest rendition first | Phase 0 | 0.4 | 0.6 | Lowered, mean | Lowered by `ten-sites-cut`, a cut of 5% |
|---|---|---|---|---|---|
| 0.4.0 | 1.7 | 0.4 | 0.3 | 46 | 27 to 41 |
| Hold of 1.2 s; an offer from 4 missing stripes | 0.5 | 0.7 | 0.7 | 26 | **6.4** |
| From 7, and to all at a mean loss of 1.3 | 1.4 | 3.1 | 1.7 | 36 | 1.9 |
| From 8 | 2.9 | 3.9 | 1.9 | 43 | Not run |
| Hold of 0.7 s; from 3 | 1.3 | 3.7 | 1.0 | 24 | Not run |
| Hold of 1.2 s from the start; missing stripes × mean loss of at least 4 | 1.9 | 5.1 | 0.6 | 22 | 0 |
| At least 2 | 1.6 | 1.5 | 0.6 | 25 | 4 |

## Design

- **The hold is 1.2 s in a cluster of at least five sites,** and stays 0.5 s in a smaller one.
- **A limit for each player.** In a surge, an edge answers a request for direct stripes with a refusal and an offer if the player lacks at least three, and their count times the edge's mean loss is at least 3.
  The players that have lost most then step down first, and leave the reserve to those that lack one or two. A fixed count lowers too many in a cut of 5%, or too few in one of 20%.
- **The lowest rendition goes first** in the edge's queue, and only its own backlog refuses its repairs. Players that had stepped down skipped behind 1 s of the rendition that they had left.
- The violations have their own entries: [held stripes](bugs/held-stripes-expire-in-a-backlog.md), [handshakes](bugs/overloaded-edge-drops-every-handshake.md) and [a needless step down](bugs/poor-source-counts-as-missing-stripe.md).

## Result

| Six sites, % of the viewers | 0.4.0 | Before | After, in one or two runs |
|---|---|---|---|
| Skip at phase 0.4, seed 5 | 0.4 | Not run | 1.5 to 5.1, with the limits 2 and 4 in place of 3 |
| At phase 0.8, seed 3 | 0.7 | 8.7 | 2.9; 1.4 with the limit 2 |
| Lowered at that phase | 39 | 21 | 23 |

**That is still more than with 0.4.0,** which lowers twice as many. On five sites of 120 viewers, two seeds at phase 0 had 16.7 and 4.5%, against 11.5 and 3.8% before; 0.4.0 had 55% on the first.
That seed's losses are detected only 0.9 s after the keyframe, and are complete 0.8 s later. `ten-sites-cut` lowers 1.1%, and breaks no rule. The full size has not run again.

## Cost

On five or more sites, the delay of a full cluster is nearly that of 0.4.0 again. `ten-sites-cut` has 0.48 s at the median and 1.25 s at p99, instead of about 0.34 and 0.9 s. `test_ten_sites.py` has the higher limits, and keeps the targets as expected failures.
`low_delay` still trades the hold for delay. The alternative is to keep a part of each player's stripes at a distant site, which was not built.

## What failed, and wrong guesses

- **"The short hold is the whole cause."** See above: the late refusal was as important.
- **A longer hold after two lost stripes:** 11.5 to 11.8% with the short hold, and no clear gain with the long one (1.6, 1.5, 0.6 to 2.1, 0.7, 0.5%).
- **No offers to all players,** only single ones. It skipped the same (0.9 and 1.0%) and lowered fewer (22 to 18%). We kept them, because on a full site a request waits for its turn in the pacing and in the input queue, which small sites understate.
- **Offers to all only from a mean loss of three stripes.** The two runs of `phases-5` that lose 12 and 20% of their supply then lower 16 and 34% instead of 21 and 81%. But `phases-35` has 7.2% skipping instead of 5.9%, so it is not in use.
- **Small sites distort handshakes.** At a site of 100 viewers, one takes the role's thread for 48 ms, which by itself starts the shedding of others.
