# A switch keeps its fog nodes

## Problem

`match-day.toml` played 90.5% of its bound before the power cut, and 87% during it, because edges revoked raises
although the reserve had carried the cut. [Waiting 3 s](entitlements.md#picture-during-a-cut-or-safety-during-a-decline)
to recognize a cut kept the picture, but made one viewer in 15 skip when the supply declined gradually.

We first planned to tell a cut from a decline by its cause. That would have treated a symptom. Waiting was dangerous only
because a revocation was expensive: the player left its 20 fog nodes, and took a whole stream from an edge until it had
found 20 others. So the remedy for a full edge needed room on that edge. A browser also opened 20 new connections.

## Decision

The player repeats each ticket with the new track and a new session id, and the node converts the subscription if the
stripe fits. A smaller stripe always fits. No field was added, and a released node's answer reveals that it has ignored the
change. [We had rejected this](rendition-switch.md) without building it, because it needs a fallback when a node refuses.
That fallback is the ordinary replacement of a failed source, so the change took about 50 lines.

A player that has measured a narrow line still leaves its nodes. Live stripes would compete with the chunks that it is
behind by: one test's delay rose from under 0.9 s to 1.9 s, and two viewers on one line skipped.

With cheap revocations, an edge waits 3 s to recognize a cut. It then tolerates only the deficit that it has seen, plus 15%
of the reserve, so a decline that looked like a cut is revoked as soon as it continues.

## Measurements

All are from the simulator. The decline is `match-day.toml` while half of the homes lose 40% of their upload over 40 s.

| Design | Played share in the cut | No skip in the decline |
|---|---|---|
| New nodes for each switch; revoke at once | 86.8-88.5% (seeds 3001-3004) | 92.4-99.9% (five earlier seeds) |
| New nodes; wait 3 s | about 90.5% (earlier seeds) | 92.2-93.8% (four earlier seeds) |
| Same nodes in a switch down; wait 3 s | 90.2-90.5% (3001) | 99.8% (3003) |
| Same nodes in both directions; wait 3 s (chosen) | 90.3-90.7% (3001) | 99.6% (3003) |

The switch by itself shows when the highest rendition stops for 5 s (`match-day.toml`, quarter size, seed 3011, with the
same edge). The random schedules are seeds 9,400,000 to 9,400,299 with a ladder, browsers and rendition outages; their
first row is commit `5f17f50`, and the others also have the wait and a few unrelated fixes.

| Nodes are kept | No skip in the outage | Failed schedules of 300 | Chunks skipped in the 60 transient ones |
|---|---|---|---|
| Never | 86.2% | 28 | 721 |
| In a switch down | 99.9% | 27 | 670 |
| In both directions | 100% | 20 | 380 |

`ladder-blackout.toml` got worse in one respect between `5347196` and `3e33f23`: 78.5% and 85.0% have no skip instead of 92.9%,
although about 20 more are carried. The seeds differ, and the link estimator changed too, so the cause is not known.

## A wrong conclusion

The first version made raises much worse: in one schedule 77% of the viewers skipped before any fault. We blamed the missing
consent of the scheduler, as the earlier entry had predicted, and limited the change to switches down. A new unit test then
showed that the player requested all 20 direct stripes 0.8 s after a switch, although every stripe arrived. A stripe
packet has only the low bits of its sequence number, and a source took the high bits from the stream only until the node's
acceptance. For a converted source the new track had no position yet, so each stripe failed its MAC until the source
became suspect. After that fix, raises in place were the best variant. The match-day figures had looked good with the
bug; only the assertion that a switch needs no direct stripe found it.

## The remaining 9.5%

Seed 3001 before the cut, in percent of the bound. The supply is 105.1%, because the bound is taken during the cut. The
first row and the feeds are derived from slot and stripe counts, so they are good to about 0.2.

| Use | Share |
|---|---|
| Headers, SRTP, control traffic and whole slots | 5.2 |
| Reserve for the mean cut of 5% | 4.6 |
| Reserve for a cut that hits large nodes, which shrinks with the square root of their number | 1.6 |
| Repairs: droppers and lossy lines | 1.3 |
| Feeds, of up to four tracks; the bound allows 0.5 | 1.1 |
| Bandwidth held for silent leavers, and joins under way | 0.5 |
| `edge_margin` | 0.3 |
| Played | 90.5 |

The third row is the largest that is not fixed by a promise. [revocable-reserve.patch](revocable-reserve.patch) gives it
to raises, and relies on revocations in a large cut. It plays 92.1% before the cut and 91.0% in it, with no further
skip in `match-day.toml`. At a quarter size it turns 100% without a skip into 97.3% in a cut of 10%, and into 67.9% when
the highest rendition stops. The same reserve absorbs every other fault, so it stayed until players could [step down](step-down.md#raises).

## Viewers without fog nodes

The planner's replay of joins showed that 505,000 of 12 million would wait if a tenth opted out of fog nodes, while nobody
was below 2,400 kbps. Such a join was entitled to a twentieth of an edge's free capacity, which is a sensible limit only
on a small edge, and it ignored `max_edge_only_fraction`. The room is now divided among the direct viewers that the
forecast implies, and the plan carries all. With 400 such viewers in `match-day.toml` all were carried both before and
after, and the played share rose from 79.2% to 80.8% (one seed).
