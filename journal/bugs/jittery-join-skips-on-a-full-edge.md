# A viewer with much jitter can skip in its first seconds

Status: fixed. Area: Ingest and players.

**Found by** `test_scenario_meets_its_floors[lone-edge-jitter]`: with 120 ms of jitter, about one run of ten broke `timeliness`. Of the seeds 1 to 80,
0.4.0 failed on 11, 16, 21, 39, 40, 47, 66 and 72.

**Cause.** Jitter spreads the join's packet train to about 2 Mbps, and sometimes spaces it evenly by chance. The player then took its line for one
below the only rendition, and requested nothing until a probe had passed. We had wrongly suspected the request budget.

**Fix.** A measurement below the lowest rendition needs a second train. The verdict on a line that is truly too slow comes one train later.

**What failed.** Reordered stripes do not tell jitter from a queue. A little jitter before the queue reorders a burst just as much, and 52 chunks were skipped on narrow lines instead of none.

**Test.** That test now has no expected failure. The seeds 1 to 8, 11, 16, 21 and 23 skip nothing.
