# If a third of the fog nodes lack CPU time, slightly over a quarter of the viewers skip.

Status: open. Area: Delivery.

**Found by** the simulator. In `fog-short-of-cpu`, 73.5% of the viewers of seeds 1 to 3 have no skip, and the floor is 75%.
It was 76.9% before the fixes of the link estimator and of restarts.

**Cause.** Not traced. Over seeds 1 to 20, the mean fell from 75.2 to 74.5%, and 97.1% of the chunks are on time in both. Seeds
differ by about 2 points, so we cannot tell a regression from chance. About 26 of 123 viewers must starve, and about five more
skip briefly.

**Attempt.** Seeds 1 to 3 later fell to 72.3%, which is chance by 14 seeds: 75.5 before and 73.6% after, with a standard error of 1.2 points. Starved players released their nodes with twice the needed probability, also in each later round.

| Factor: first round; later ones | Without a skip, seeds 1 to 6 | Skipped chunks |
|---|---|---|
| 3; 3 | 70.8% | 1,180 |
| 2; 2, as before | 72.8% | 1,048 |
| 1.4; 1.4, which fails `PlayersThatAreRestoredBeforeTheDeadlineDoNotSkip` | 74.8% | 956 |
| 2; 1, **chosen** | 74.2% | 928 |

It skips fewer chunks on each of eight seeds, and still misses the floor.

**Test.** `test_scenario_meets_its_floors[fog-short-of-cpu]` keeps its floor and is an expected failure. Below 73% it fails.
