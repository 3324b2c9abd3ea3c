# A NAT class that falls behind goes first in the queue

## Problem

Only open and cone fog nodes reach a viewer behind a symmetric NAT. Once their slots are taken, such a viewer needs a whole stream from
the edge, while the others need 6% of one. In a full cluster with churn, each leaver's share of the reserve went to the next cheap join,
so a whole stream rarely accumulated. The rule for overdue players admitted one in 64.

## Options

| Option | Verdict |
|---|---|
| Strict order of arrival | [Carried 1,199 viewers instead of 1,768](other-audiences.md#players-that-find-no-fog-nodes) in a surge |
| A smaller limit of overtakes | Not built. The right number depends on the mix, which the shares measure directly |
| Stop a class whose admitted share leads another's by 10 points | Chosen, while at most 15% of the fog supply is idle |

The limit on idle supply is necessary. If no fog node reached symmetric NATs, equal shares would cap the whole audience at what the
edges can send to that class.

## Results

Each run has 900 viewers, of which about 700 fit, at a tenth of the bitrate. A share is a group's carried viewers in its worst second.

| Fog nodes that reach symmetric NATs | Rule | Port-restricted | Cone | Symmetric | Largest gap | Carried |
|---|---|---|---|---|---|---|
| 24% (`admission/nat-fairness.toml`), seeds 1 to 3 | Off | 73, 73, 76% | 74, 81, 75% | 60, 62, 60% | 14, 19, 15 | 679, 676, 673 |
| | On | 75, 74, 76% | 73, 74, 73% | 68, 69, 65% | 7, 5, 11 | 669, 670, 665 |
| 32%, sessions of 100 s | Off | 67% | 81% | 66% | 16 | 654 |
| | On | 69% | 69% | 69% | 1 | 632 |
| 14% | Off | 69% | 80% | 49% | 32 | 652 |
| | On | 74% | 71% | 54% | 21 | |
| | On, with a gap of 6 points | 73% | 69% | 56% | 18 | 629 |
| | The same, with up to 25% idle | 66% | 65% | 58% | 8 | 587 |

Fairness costs 1 to 3.5% of the carried viewers. With 14%, the reachable supply is too small for the symmetric class, which is 23% of the
audience. Its worst second directly follows the surge, in which the reserve has priority; a minute later the gap is 12 points.

**Wrong guess.** A larger gap was expected to cost less. Gaps of 6, 10 and 15 points carried 635, 632 and 631. An edge has about 50
players of a small class, so its shares vary by 7 points, and the worst second is the end of the surge.

## The reserve for growth

`edge-only-surge` fell below its floor in the same days, and this rule was the suspect. With it and without it, six seeds gave the same
counts. The cause was older: an edge withheld from expensive players the reserve for the idle slots of the fog nodes that it *feeds*, but
its players use any. An edge with few nodes withheld nothing, and each further expensive player costs 12 others. With its players' share
of the whole supply, the mean of the six seeds rose from 443 to 480 cheap viewers, and the expensive ones fell from 22 to 19.
