# How the checker learns the truth without the roles' help

## Problem

The checker needs each played chunk's true bytes and its `t0`. Players run in other threads,
processes and hosts than the origin. `final.toml` has 10 million plays and 200 million packets, and
the national run has 1.2 million players, so a full event log cannot be merged in one place.

## Options

None of the rejected ones was built; their figures are estimates.

| Option | Cost | Verdict |
|---|---|---|
| Trust the chunk header's time and the player's signature check | None | A bug in either would pass its own test. |
| Send each published chunk to every shard during the run | A side channel across 150 hosts that must outrun the system | A late message would change the report. |
| Record (player, sequence, time, hash) and join at the end | 2 to 20 bytes per play: at least 650 MB for the national run | Memory grows with players times duration. |
| A payload that reveals its own offset | One inverse hash per new chunk, then one `memcmp` per play | Chosen. |

Word n of the stream is SplitMix64's finalizer of key + n, which is a bijection. Any 15 bytes
therefore give their offset, the frame schedule gives `t0`, and all bytes are compared with the
regenerated stream. A shard keeps histograms per second, and per session two counters, the ranges
that were played and the skips. That sequence number s really had this offset is checked at the
merge, against the origin's record and the other players.

A skipped chunk has no bytes, so its `t0` is unknown in the shard. Each skip therefore stores its
evidence (edges asked and when, the last packet from each, the refusal in force), and is judged
after the merge. Only skips make the record grow.

## Judgement calls

- **Frozen or partitioned players count against `timeliness`.** The contract exempts nobody, and an
  exemption could hide faults. The report says how many skips were theirs.
- **`offered` counts viewers, not sessions.** Otherwise a replacement that joins in the last
  100 ms would make a run with churn look as if someone had been refused.
- **The overload rule uses trailing seconds in steps of 100 ms.** Whole-second bins can be wrong
  by 1 s in a 2.5 s limit. A trailing second outlasts the overload, so it must also hold 0.5 s
  after the admission.

## What was wrong at first

| Finding | Cause | Fix |
|---|---|---|
| 98 to 345 "evicted" players in each of seven scenarios at scale 0.15, some without any skip | Subscriptions were keyed by the player's address. In a small pool a player holds a needed and a revocable stripe on one node. | Updates and statuses carry the session id. |
| `no_edge_asked` for chunks that no player could know of, in 5 random scenarios | All edges were cut off from the origin, and the rule used the time of publication. | It uses the time at which an edge first had the chunk. |
| No violation for 13 unanswered joins while 6 of 16 edges ran (found by an independent review) | Only the first edge asked had to be down. | Every edge asked must be down. |

The first runs also found a real fault: a player that lost its start chunk dropped chunks until the
next keyframe without logging them (`skip_not_logged`, `server-faults.toml`).

A separate reader of ten `--trace` records, written for that review, reproduced the report's delay
quantiles, carried viewers and on-time fraction. The review also named the limits that
`docs/promises.md` lists under "What the rules do not cover".
