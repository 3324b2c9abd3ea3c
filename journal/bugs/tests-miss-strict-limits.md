# Several tests and checker rules are looser than they first were.

Status: open. Area: Tests.

**Found by** a code review: [test-review.md](../reports/test-review.md).

**Cause.** Limits, workloads and rules were changed after failures, or to tolerate a busy machine.

**Fix.** It is partial.

| Check | State |
|---|---|
| Delay spikes of random schedules | Restored: they may be permanent. 7 of 30 schedules with such a spike break a rule, and are not traced |
| The tests' `Encoder` | Not restored. [A patch](../unmerged.md) is untested |
| Lateness on sockets, the displayed delay, the household's delay, `find_contiguous_run` and the skip counters | Not restored. [A patch](../unmerged.md) is untested |
| The smoke scenario with the default thread count | Not restored. [A patch](../unmerged.md) is untested |
| `fog-short-of-cpu` (0.75) and `many-sites-down` (87) on seed 1 | Both hold now. Any change of a role moves them, so a miss is an expected failure |
| A player that is 1.8 s late | [Restored](late-player-declines-restoration.md) |
| Chromium's priority | Not restored |
| `delivered_chunk_skipped` for fog stripes, the three excuses of [rare-failures.md](../rare-failures.md), and the edge's stated entitlement | Not restored, and without a test |

**Test.** `test_first_seed_meets_the_strict_floors`.
