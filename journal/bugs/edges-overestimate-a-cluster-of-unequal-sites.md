# With more than nine unequal edges, each overestimated the cluster's capacity and audience.

Status: fixed. Area: Edges.

**Found by** reading `HeadroomExchange` for rules that depend on the number of sites. No simulation showed it, because the harness gives all edges one weight.

**Cause.** An edge multiplied the sum of its eight neighbors' reports by the ratio of the edge counts. Neighbors are chosen by `edge_weight`, so they are larger than the mean. Entitlements were then
too high, and the forecast seemed to be reached early.

**Fix.** The factor is the ratio of the weights.

**Test.** `ScalesTheSumOfItsNeighborsByTheEdgesWeights`.
