# Stepping down before the deadline

[A later design](step-down-on-refusal.md) has replaced the decision and the length of the hold.

## Problem

On a full system the edges can replace 5% of the fog nodes. After a loss of 35%, the lowest rendition would fit the remaining
supply several times, and yet 77 to 88% of the viewers skipped. A player that has released a keyframe must finish that interval
in its old rendition, which nobody has the capacity to send. It also decided only after 1 s, and then gave up its fog nodes.

Unless stated, figures are from the simulator: 1,000 viewers of `match-day.toml` at 4 sites, keyframes every second, servers
without a CPU limit, and one run each, in which the fault starts at a keyframe. Different rows have different seeds and commits.

## Options

| Option | Verdict |
|---|---|
| Hold each keyframe, and switch there to the lowest rendition | The default |
| The same early decision without a hold | The setting `low_delay`. With 260 viewers it survives a scattered loss of 35% (99 to 100% without a skip), because most keep enough nodes to finish the interval. Throttled nodes defeat it: 15%, against 100% |
| Play both renditions, and let the output take frames back | Not built. It passes a moment to the output twice, which `order` forbids, and MPEG-TS and HLS cannot do it |
| Surviving nodes send further stripes of the *old* rendition from their backlog | [Built later](substitute-stripes.md). By calculation the last chunk is 0.4 s late after a scattered loss of 35%, without any hold. It does nothing for a player that loses all its nodes, as in a regional cut |
| A deadline of 2.5 s | Not needed, and not tried. The switch fits in 2 s |

## Design

- **Hold.** A keyframe waits until the next one is ready, or until it is 0.6 of the deadline old, and 0.8 while stripes are
  missing. The edge asks for this only while it could not replace half of its players' fog stripes, so a provisioned system keeps
  its delay. The assembler treats a chunk behind a held keyframe as *ready*, so that no other rule takes the hold for lateness.
- **Decision.** A player that has lost sources steps down when it is refused and blocked, or when it has lost three and its
  edge has a queue of 160 ms. Within 2 s of a raise it returns only to its entitlement.
- **Backfill.** A converted subscription names its first chunk. The node sends it from its store, or asks its edge.
- **Secondary stripes.** One slot holds seven stripes of 500 kbps. A subscription can add up to six, whose indices follow from
  its own, so a node needs one further feed for each position, and no player needs a scheduler.

The hold, the backfill and the secondary stripes were measured only together, apart from the row for `low_delay` above.

## Results

| Case | Viewers that skip | Gap p99, s |
|---|---|---|
| 35% scattered, before | 77% | 1.4 |
| 35% adjacent, before | 88% | 1.3 |
| 35% scattered | 0.3% | 0 |
| 35% adjacent, without a forecast | 0.3% | 0 |
| One ISP of 35% | 1.7% | 0.08 |
| 35% throttled to a fifth | 3.0% | 0.26 |
| 20%, and all schedulers | 0.8% | 0 |
| 50% adjacent | 0.6% | 0 |
| 35% scattered, with keyframes every 2 s, for which that start is the best case | 0.2% | 0 |

No promise broke in the rows with the step down. The bitrate is at 85% of its earlier value 10 s after the nodes return; the aim was 95%.

On real processes with the match clock, 14 of 40 fog nodes and the scheduler stop without a skip in 11 native players, the
library and the page. Camera to screen is 1.6 s at the median and 1.85 s at most; with `low_delay`, 0.53 and 0.56 s.

The hold raises the delay on `match-day.toml` to 0.63 s at the median and 1.23 s at p99.

### Throttled nodes

The first version left 83% skipping. Slow nodes are replaced by repairs, which the ledger does not count, so edges went on granting
direct stripes until their queue was 1 s long. A repair refusal as a further trigger changed nothing (85%), because it comes as late.

| Edge queue that triggers | Further condition | Viewers that skip |
|---|---|---|
| 300 ms | Incomplete, or blocked for 0.8 s | 4.9% |
| 140 ms | The same | 3.5% |
| 200 ms | Blocked for 0.7 s by two stripes | 14% |
| 140 ms | Blocked for 0.6 s | 0.3% |
| 160 ms (chosen) | The same, and three lost sources | 1.1% |

Without the count of losses, raises and bitrate peaks lowered viewers on an intact system, which breaks `admission`.

## Raises

While players hold keyframes, an edge of at least 15 streams lends part of its reserve to revocable raises, at most half of their
rate. A raise reserves 15% of its stream while fog slots are idle, and raises on fog nodes precede those with direct stripes.

| Lent share | Scenario | Played before the cut of 5% | In it |
|---|---|---|---|
| 0 (an earlier commit) | `match-day` | 90.5% | 90.3-90.7% |
| 0.4 (chosen) | `match-day` | 94.3% | 90.0-94.3%; 119 of 4,000 step down |
| 0.6 | `match-day` | 95.5% | 88.5-91.1%; 250 of 4,000 step down |
| 0.6 | A fifth without fog nodes, at a quarter size | 79% | 77% |
| 0.8, and all idle slots as budget | The same | 84% | 73-77%, and viewers lowered without a fault |

## What failed

- **Cheap restorations.** With 30% reserved for every switch up, 700 players returned at one keyframe, overshot the remaining
  supply, and stepped down again every 3 s. The played share in the fault fell from 80% to 47%. A restored player that fails
  cannot return at the same keyframe, and skips for up to 3 s. We first blamed the trigger, and a looser one changed nothing. The
  cause was that an edge counts a failed node's slots for 7 s. A restoration now gets its discount only 10 s after the lowering, and
  only while the supply is near its peak.
- **The servers' CPU budget.** With it, a loss of 35% makes 77 to 97% skip. A second after the onset each player sends 8 updates
  and up to 8 hellos a second, and the edge answers 2.6. Feeds stall, every source becomes suspect, and the offers come too late.
  We tried deciding on two lost sources alone, sending no repairs while waiting for the offer, and changing the direct stripes at
  most twice a second: 77 to 78% still skipped, so none was kept. The switch must either need no answer from the edge, with the offer
  sent in advance, or players must limit their updates and hellos while their edge is slow. [Both were built later](request-surge.md).
- **Secondary stripes for every refused player on the lowest rendition.** After all nodes lacked CPU time for 1.1 s, players that had always been there asked the late nodes
  for more, and `transient-fog-cpu-limit` skipped 14% of its chunks instead of 0.3%. The test did not notice, because it is expected to fail that rule. We first suspected the
  step down itself, but without it 6% were still skipped. Now only a lowered player asks.
- **All fog nodes lost,** with a lowest rendition of 300 kbps: 84% play after 10 s. The cause is not traced.

## Weak points

- The checker accepts a delay above half the deadline as evidence of a shortage, and a hold causes such delays by itself. That rule
  therefore no longer tells a needless step down during a fault from a needed one.
- On a small cluster with idle slots, a model tester saw a quarter of the players step down for 7 s although replacements would
  have arrived in time. Waiting for named replacements did not remove that.
- [A policer](bugs/policed-nodes-cause-no-step-down.md) is recognized too late.
