# A viewer who falls behind on a narrow line can keep skipping, because two edges send each late chunk.

Status: open. Area: Delivery.

**Found by** the simulator: `player_not_playing` in 6 of 600 severe schedules from seed 10,000,000. One had
[another cause](small-stripes-keep-unusable-fog-nodes.md), and one was a stall of TCP at an RTT of 400 ms. The other four
are on lines of 210 to 790 kbps.

**Cause.** Near a chunk's deadline, `DeadlineGuard` requests its missing stripes from two edges, as the promise on skips
requires. Both send the same data stripes. In 10000607, each of two edges sent 80 stripes a second to a line that carries
about 105. The line's queue dropped the end of both bursts, so every later chunk became late too. The other three viewers
also received repairs from two edges throughout, beside their fog stripes.

**What failed.** The four schedules were run with five other seeds each, and 5 of those 20 break the rule.

| Change | Failures |
|---|---|
| The guard's requests do not occupy the window of ordinary repairs, so that later chunks are requested early | 4 |
| A player beyond the deadline takes live stripes although it has a backlog | 4 |

Both are within the noise, and neither was kept. Asking only one edge breaks `no_second_edge_asked`. If the second edge sent
parity stripes, no delivered byte would be wasted, but a repair request can name only data stripes.

**Partial fix.** The second edge [now refuses](../narrow-line-joins.md#distant-lines) what the line cannot carry in time, which halves the skips of
distant viewers. The saved schedule still fails, for a cause that is not traced.

**Test.** `scenarios/known-bugs/random-narrow-line.toml` is expected to fail.
