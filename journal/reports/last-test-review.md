# Third review of changed tests

A reviewer who wrote none of the changes read every changed or deleted line of the tests, scenarios, tools and checker
from `93ab6606` to `f470e8c6`. No floor was lowered, and no saved schedule was deleted. The earlier versions of unit tests were not run again.

## The checker

Each kept correction has a unit test with a planted fault beside the accepted case. For each removed exception, a test
now requires the violation.

| Change | Verdict |
|---|---|
| No room is owed to a player below the lowest rendition (`can_receive_stream`) | **Removed.** Such a line must skip, but the contract lets no withdrawal free room for a join |
| A line is slow if only a stopped rendition fits it (`find_lowest_live_track`) | **Narrowed** to lines below the live rendition's mean rate, which must skip. It had also excused lines up to 1.25 times its peak |
| Fog stripes name no chunk to a browser that was suspended for 20 s | **Removed.** Discarding them is the browser player's choice |
| Rejections of requests from before the admission | Kept: they do not concern the session |
| A gap's chunks may be released in either session of a rejoin | Kept: each is still required exactly once |
| `skip_before_deadline` adds a delay spike in force to the RTT | Kept: that is the path's RTT |
| An encoder stall dates a rendition outage; a leave is recorded after a notice | Kept: both correct the record |
| The durability audit follows the chain; permanent delay spikes, slow elections and stale edges in schedules | Stricter |

Five older changes are undone too. Of 300 schedules from seed 9,900,000, 11 failed before. With these rules and the fix
below, 14 fail, 4 of them on `decodable_chunk_skipped`.

| Older change | Now | Effect |
|---|---|---|
| Only edges' stripes counted as delivered | Any 20 intact stripes count (`decodable_chunk_skipped`). It is judged last, so it hides no other rule | It found [one bug that is fixed](../bugs/left-subscription-loses-delivered-stripes.md), and [one that is open](../bugs/decodable-chunk-is-skipped.md) |
| A restarted server owed nothing to an impaired player (6586) | Removed | No further failure in these or the saved schedules |
| A player without edges need not log the end of an epoch (17953) | Removed | The same |
| Stripes named no chunk if the player had discarded their key (51823) | Removed | The same |
| With a forecast, the entitlement was the one that the edge stated | It is the first track played | The same |

The system was not changed for the three removed excuses. Each was added for one or two seeds, and such a
schedule now fails. No rule requires a minimum entitlement: that shows only in `played_share`.

## Other tests

| Test | Change | Verdict |
|---|---|---|
| `TestCluster`'s limit on late publications | It exempts inherited chunks | Follows from durability. No published chunk may be outside the chain any more, which is stricter |
| Its key ids, and `RotatesKeyByOne…` | An epoch may start two keys later | By design. `FailoverKeepsTheKey` holds a standby to the same key |
| `UsesTcpIfOnlyTheUplinkBlocksUdp` | It blocks fog nodes too, and checks their stripes later | The 5 s for the fallback remain. The old case is `KeepsItsFogNodesIfUdpIsBlockedOnlyToTheEdges` |
| `OneAccountCannotFillTheRecords` | 400 records, not 16 | The fixed limit, asserted exactly |
| Key rotation with `--retire-fog-tokens` | A timeout of 120 s | The command now waits 45 s itself, and the test no longer waits for it |
| The page's true delay | It omits frames while the video has no current data, and accepts a dash as a sample | The first has no bar code to read. The second counts as a miss of the strict limit |
| Leases, overflow URLs, the isolated server, the stored month, and 404 for an ended match's unknown playlist | New expected values | They follow fixes, and are as exact |
| A failover's gap and discontinuity | They are no longer required | A failover now loses no input. Without a discontinuity, the input must continue exactly |
| `OpenBug…` tests that were removed | They became ordinary tests | Their limits are unchanged |

The remaining changes follow an interface or add assertions.
