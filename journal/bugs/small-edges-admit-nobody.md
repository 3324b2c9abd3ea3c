# Edges that carry a stream only together admit nobody.

Status: open. Area: Delivery.

**Found by** a code review. Four edges of 4 Mbps without fog nodes admit no viewer of a 4 Mbps stream.

**Cause.** One edge decides each admission, and none has room for a whole stream.

**Fix.** None, but `preflight` names the size that is too small. Four attempts were reverted, because they turn a wait, which the promises permit, into skips.

| Attempt, for a stream that exceeds every edge | Result |
|---|---|
| Each edge adds its neighbors' headroom to its own | Of six simultaneous joins four are admitted, and one of them plays nothing |
| Only the edge with the lowest site id does so, once in 3 s | The three that fit are admitted, and one skips a chunk. Four edges of 2 Mbps break `timeliness` with two of three seeds |
| The same, counting only the two emptiest edges | 3 of 24 runs with edges of 3 to 4 Mbps break `timeliness` |
| Idle edges take turns of 3 s, and each admits while it uses under 85% of its own capacity | Three seeds each. Edges of 4 Mbps carry one viewer without a skip. With 3 Mbps two seeds break `timeliness`, and with 2 Mbps the two admitted viewers skip about 370 chunks |

The skips were not traced. No other edge has reserved anything for the new player, which probably asks them too late.

**Test.** `OpenPlayerBugTest.EdgesThatCarryAStreamOnlyTogetherAdmitAViewer` is expected to fail.
