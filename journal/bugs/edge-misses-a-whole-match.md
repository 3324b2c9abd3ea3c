# Players logged a break as skips if their edge had missed the whole next match.

Status: fixed. Area: Delivery.

**Found by** the simulator: `boundary` seed 100400278.

**Cause.** An edge released its direct stripes only when its index moved to a running match. From one match to the break after the next, it kept them, and sent that
later match's last chunks. A player takes a direct stripe as proof of its own match.

**Fix.** The edge releases them whenever the match differs, also in a break.

**Test.** `MatchEndLogTest.EdgesAreIsolatedUntilTheSecondBreak`.
