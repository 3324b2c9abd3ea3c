# Under heavy churn, a full cluster carries about 0.7% fewer viewers.

Status: open. Area: Delivery.

**Found by** `test_scenario_meets_its_floors[heavy-churn]`: 262.3 on its three seeds, against a floor of 264. Twelve seeds average 265.8, against 267.8 at `21c79a8d`.

**Cause.** Not traced. It began between `21c79a8d` and `cf1876bb`. We suspect the stricter order of the join queue, which may keep room for a viewer that has left silently.

**Test.** That test is an expected failure from 260 to its floor.
