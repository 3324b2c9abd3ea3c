# A campaign asks all members of etcd, and abandons no attempt early

**Problem.** A campaign asked one member at a time, for 300 ms each. That was [too long](bugs/machine-failure-loses-frames.md) for a dead member, and
[too short](bugs/distant-origins-elect-nobody.md) for a distant one.

| Option | Verdict |
|---|---|
| Start at the member on the origin's machine | The configuration does not say which that is, and that member can be the failed one. |
| Scale the timeout with the connection's round trip | The nearest member has a round trip of zero, and still needs two to the others. |
| One long timeout | A member that has lost etcd's leader drops the request, so each such failover would take the whole timeout. |
| Ask all members at once, start a further attempt every 300 ms, and take the first result | Chosen. It needs no estimate of the round trip. |

All attempts of a campaign write the same value under a comparison of the revision. One of them succeeds at most, and the others then read
their own value. The rest are cancelled at the first result.

| Case, one run each | Before | After |
|---|---|---|
| A round trip of 180 ms; the active origin is killed | No election in 25 s | A pause of 2.3 s |
| A round trip of 20 ms; its machine fails | 7 of 8 failovers omit 14 to 28 frames | 0 of 4 |

**Costs.** Three connections for each request instead of one, and up to 30 threads for 3 s while all members are frozen. A campaign still ends after 3.3 s.
