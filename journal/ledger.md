# One ledger at the edge

## Problem

At `bb1ba53` the edge had eight formulas for free capacity, and a join passed about 16 conditions in five classes. Each
rule was right for the seed that had prompted it, and the promises emerged from their cooperation. Three faults showed
that they did not cooperate:

- 2% of viewers on lines below the only rendition cost the others a fifth of the system. `real-final-slow-lines.toml`
  carried 2,741, against 3,524 without them.
- When the highest rendition stopped for 8 s, every waiting viewer was admitted into the room that the others needed for
  their return.
- When the lowest one stopped for 1 s, its viewers moved up, others starved, and the edge then revoked nothing, because
  one `return` skipped all switches while the edge was refusing anyone.

## Design

**`Ledger::try_reserve` is the only way to get standing egress.** A `Reservation` is a move-only value that counts in
the ledger until it is destroyed, so no path of a session or a feed can forget to release it. `update_usage` changes
everything else, and asserts that it adds no feed or direct stripe. `get_budget(demand)` is the one source of free
capacity. Its table in `policy/admission.cpp` says what each of twelve kinds of demand must leave to the others.

**Repairs draw on the remainder.** Each player has an ordinary share of three stripes per chunk, with a burst of one
playout deadline. The edge keeps capacity for the measured sum of those. What a player asks for beyond it comes from
one bucket, whose rate is what remains below 85% of the capacity, and commits the edge to nothing. In the queue, one
comparison replaces the predicted urgency of direct stripes: a repair cannot overtake a direct stripe that is older than
0.7 of the deadline.

**An entitlement is a second reservation of the session**, on the admitted track. It outlives a switch, a stopped
rendition and the grace period. A viewer whose line never carried that rendition claims only what it plays.

**A debt** begins with an urgent refusal at the player's home edge, or with a withdrawal. It ends when an update shows
20 stripes, or with the session. A viewer below its entitlement is a debt too, until the edge has reserved its switch
back. Any debt in the cluster stops joins.

A player could keep a debt for ever by claiming a deficit and asking for nothing. So a player that stays in contact, and
has not been refused for the hold duration, counts as whole. Its claimed deficit stays committed, so it costs only its
own share.

**A successor** may have what a leaver had, also while the reserve is short. That is one decaying number, which every
join, raise or arriving lease consumes. A leaver's own session stays among the held ones, which is how its restart is
recognized. That removed `vacancies.h` and `recent_leavers.h`.

## Each change by itself

Simulator, full size, seed 1001 unless stated. The players were those of `bb1ba53` with the deadline guard.

| Change | Case | Before | After |
|---|---|---|---|
| The ledger, with the ordinary share of repairs | `real-final-slow-lines` | 2,741 | 2,787 |
| A released grant is kept from joins once, not once for each release | The same | 2,787 | 3,272 |
| Players that state their line's rate | The same | 3,272 | 3,508 |
| The ledger | `real-final`, `final`, `beyond-reserve` | 3,524, 3,627, 3,188 | 3,525, 3,627, 3,208 |
| Any leaver has a successor | `real-final` | 3,525 | 3,560 |

We expected the slow viewers' repairs to be the cause, and they were 1% of it. The edges had 200 Mbps of headroom and
still admitted nobody. A released grant is held for 2.5 s, in case the player has moved it to another edge. The slow
players took and released whole streams about once a second, and each release was added.

## Heuristics that were removed

| Heuristic | Result without it |
|---|---|
| A successor that finds no fog nodes only in a cut of a quarter of the reserve. Now any deficit is enough | `real-final` carries 0.6 to 1.0% more (seeds 1001 and 1002). Five seeds had no skip, among them 924, for which the rule was made |
| A repair costs more while grants are late | The ordinary share does that |
| Feeds take at most 98% of an edge | They are limited like every reservation |

One had to come back. Revocable stripes cover a part of the reserve, but the last joins displace them before their players
report it. Without a discount for that, `stress/long-peak.toml` admitted 319 viewers instead of 313, and its cut starved 7.
With a discount that decays in 2.5 s, an edge-bound system had 263 viewers after 20 s instead of 273. Half that time serves both.

## What did not work

**Computing the room for entitlements from the present rates.** The edge subtracted what lowered viewers lack, less the
idle fog slots. In schedule 70409 the highest rendition stopped for 1 s on a full system of 66 viewers, and 15 more were
admitted. While everyone switches, a stripe counts as idle at its fog node and as covered at the edge, and for a second
the nodes state their slots in the units of another track. No formula over those rates is safe. While over 5% of the
entitlements are not played, joins now keep to the room that there was before, for at most a minute. After that the
rates are steady, and the formula is enough.

**Lending other edges' idle capacity to every restoration.** When a rendition returns, each edge's last report still says
that it is idle, so all spend the same capacity. In the same schedule 57 viewers switched at once on edges of 29 streams,
and 19 skipped. Only a lone switch borrows now. The return takes 7 s instead of 5 s, with no skip.

**Moving every viewer of a stopped rendition.** If the lowest one stops, its viewers can only go up. On a full system of 202
that starved half of them, for 20 s after an outage of 1 s, and still for 8 s once revocations were faster. But input that
never arrives is due to nobody. A viewer now moves up only within the cluster's spare capacity, and otherwise waits on its
track as a debt. The same outage then costs 1 s of video, two switches instead of 404, and no skip.

**Believing a paused player.** A player whose line carries no rendition takes nothing, and reports that it lacks nothing.
On an edge without fog nodes, ten players that had misjudged their lines thus made room for nine further joins, and
starved when they recovered. Their rate now stays reserved, except that half of the reserve for a cut may stand in for it.

## Left as it was

- A restoration reserves a whole stream until its player has found fog nodes. A full system with a small edge and a keyframe
  every 2 s therefore needs more than 10 s to bring everyone back to a rendition that had stopped (schedule 72454).
- Where feeds take a third of the edges, the feeds of a second track can leave no room for the last lowered viewers (72154).
  Counting an edge as full for 2.5 s longer changed neither that schedule nor 72434, in which one join slips in.
- The conditions for a withdrawal still have three guards against a low estimate of the capacity.
- An edge that restarts waits 3 s for its players' reports. Players that are cut off for longer lose their debts.
- A lying player can hold one stream at each of its four edges. The stream limit of an account bounds that further.
