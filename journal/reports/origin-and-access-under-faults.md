# The origin and access under faults

A model tester ran about 80 clusters of separate processes, each for 1 to 6 minutes, at 35814f75 and two later commits. Most had
three origins with etcd, two or three sites, and two streams or two renditions of H.264 at 600 and 300 kbit/s. The record has
every player's events, each token and control, and about 15,000 successful fetches.

| Kind | Covered |
|---|---|
| Faults | SIGKILL, SIGTERM, pauses and one-way or two-way partitions of 0.05 to 100 s; up to 3% packet loss; lost input; empty and full disks; etcd down or erased; wrong clocks on origins |
| Operations | Match changes with and without input, renames, adding and removing a rendition, rotations, revocations, frozen joins, second streams of an account |
| Viewers | Valid, expired, renewed and restricted tokens; with fog nodes, edge-only and on TCP |

| Check | Result |
|---|---|
| Each successful `fetch` has every chunk played in the 60 s before it, as one chain | Held, also with 150 epochs in 160 s and with 16 tracks |
| A sequence number has one SHA-256 in all fetches, and that size in all players | Held |
| `fetch` lists only published chunks | [Broken during a failover](../bugs/fetch-during-failover-lists-abandoned-chunks.md) |
| Players play in order, and log each chunk of their match once | Broken by [an account change](../bugs/account-change-replays-previous-epoch.md), [a rename](../bugs/rename-leaves-break-open.md), and once by a restart of all edges just before `end-match`, while the player was offline and the origins had no quorum |
| Nobody plays without a right | Broken only for [a revoked player without edges](../bugs/rolling-restart-prolongs-content-key.md). With all edges cut off, players played 2.4 s beyond `end-match` |
| The later stream of an account stops, and the earlier one continues | Held in over 100 cases |
| Every valid viewer plays 10 s after the last fault | Broken by a rotation while it was [queued](../bugs/returning-viewer-ignores-queue-lease.md) or [offline](../bugs/rotation-stops-offline-viewer.md) |

Two earlier leads repeated: [input skew](../bugs/input-skew-over-one-second.md) and
[pauses between bursts](../bugs/pause-counts-as-stream-time.md).

Not covered: network delay, loss of unsynced writes, changes of the login keys, etcd with TLS, browsers, and the 4-hour limit of a lease.
