# If a third of the fog nodes lack CPU time, slightly over a quarter of the viewers skip.

Status: open. Area: Delivery.

**Found by** the simulator. In `fog-short-of-cpu`, 73.5% of the viewers of seeds 1 to 3 have no skip, and the floor is 75%.
It was 76.9% before the fixes of the link estimator and of restarts.

**Cause.** Not traced. Over seeds 1 to 20, the mean fell from 75.2 to 74.5%, and 97.1% of the chunks are on time in both. Seeds
differ by about 2 points, so we cannot tell a regression from chance. About 26 of 123 viewers must starve, and about five more
skip briefly.

**Fix.** None. A change that merely gave the three seeds another course would prove nothing.

**Test.** `test_scenario_meets_its_floors[fog-short-of-cpu]` keeps its floor and is an expected failure. Below 73% it fails.
