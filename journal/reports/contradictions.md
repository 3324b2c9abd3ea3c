# Where the manual was weaker than the brief, or contradicted itself

A code review of `93ab6606` listed 22 such places. The stronger promise stands in each, unless the table gives a reason. What
still breaks a promise is a [known issue](../../README.md#known-issues), and no exception.

| | Subject | Result |
|---|---|---|
| 1 | 12 million viewers at 4 Mbps | Impossible on exactly 48 Tbps: the payload alone is 48 Tbps, and headers add 3%. A second rendition carries all |
| 2 | The surge on many sites | The promise stands. [results.md](../../docs/results.md#scale) has the run with 16 sites; 300 with all features were not run |
| 3 | Timeliness without exceptions | It stands for every line and supply that can carry the lowest rendition. A chunk from before a join cannot be timely for that viewer. Several known issues break it |
| 4 | Admitted bandwidth is never taken | It stands, except for capacity that no longer exists, revocable raises, and absences beyond the grace period. Edges now keep the reserve of players that reach only fog nodes |
| 5 | A skip only if no reachable edge delivers | A player asks two edges. Asking all 300 would multiply every repair storm by 150. The checker counts each skip that it cannot judge |
| 6 | Every skip is logged | It stands: a gap notice is followed by the skips. A player that never again hears from an edge cannot name them, which is a known issue |
| 7 | 60 s are durable | It stands while a majority of the disks exists. Chunks cannot outlive every disk that held them |
| 8 | Sequence numbers are never reused | It stands for three origins. [A lone origin](../bugs/lone-origin-repeats-an-epoch.md) without disk, clock and edges has no state to go by |
| 9 | Strict order and identical bytes | It stands per track, and on the timeline across switches. [A takeover](../bugs/takeover-repeats-and-corrupts-frames.md) no longer repeats frames |
| 10 | No assignment 5 s after a failure | No contradiction: only a running node can accept a ticket, and the checker enforces 5 s on schedulers and on a player's first use |
| 11 | A 5% power cut is survived | It stands. [Small edges](../bugs/cut-within-reserve-causes-skips.md) break it |
| 12 | Rate caps | They stand, with a burst of 10 ms. The [probable cause](../bugs/fog-node-exceeds-cap-in-kernel-queue.md) of 1.015 is fixed, but that run on separate machines was not repeated |
| 13 | Revocation | Within a second at the servers that the command reaches, and by gossip at the others. [A signed URL](../bugs/overflow-url-outlasts-revocation.md) now ends with the content key |
| 14 | Controls at a start | The stronger one: a server admits nobody until it has caught up |
| 15 to 20 | Clocks, the order of upgrades, the default program, final denials, debts, and authentication | The pages disagreed about unchanged behaviour, and now agree |
| 21 | The fog design | The brief's 18 stripes of ten players are an example. One parity stripe for 174 players needs an 18th of the feeds |
| 22 | The planner's accuracy | [Open](../bugs/plan-errs-by-13-percent.md) for edges of a few streams |

## The former known weaknesses

docs/internals.md listed eight. Three break a promise, and are now known issues with tests: a viewer who is
[lowered because of a slow edge](../bugs/link-estimator-lacks-evidence.md), [short queues](../bugs/viewers-skip-on-sufficient-lines.md),
and [a lone origin's epoch](../bugs/lone-origin-repeats-an-epoch.md). In the first, the reason is reported as `slow_downlink`, and new viewers may be
admitted before the downlink has passed its test. The other five remain as [limits of the design](../../docs/internals.md#limits-of-the-design).
