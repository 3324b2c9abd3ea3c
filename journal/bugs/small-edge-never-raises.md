# On a nearly empty cluster with small edges, viewers stayed on lower renditions

Status: fixed. Area: Delivery.

A model tester found it in the demo (delivery 15, `viewers_stay_on_lower_renditions.py`). The script can miss the bug,
and did so in our one run of the released program, so the cause comes from the simulator.

A raise reserves a whole stream at the viewer's own edge. In the demo the feeds of three tracks take over half of each
edge, and where they leave less than one stream, nobody is raised, and the lower tracks keep their feeds. A lone raise
now needs half a stream at its edge, beyond the feeds that it adds, if an average other edge could grant the rest.

These are the runs, of 8, in which all 10 viewers reached the highest rendition in 70 s, with the demo's 60 fog nodes.
The demo has 54 Mbps of edges.

| Edges, Mbps | 33 | 36 | 39 | 42 | 45 |
|---|---|---|---|---|---|
| Before | 0 | 0 | 2 | 3 | 4 |
| After | 1 | 3 | 6 | 6 | 7 |
| Runs with skips, before and after | 2, 3 | 2, 3 | 0, 0 | 0, 0 | 0, 0 |

Borrowing without the half at the own edge broke `timeliness` at 36 Mbps. For several tries we compared
`carried_by_rendition`, which is of the first second after the joins, and so hid most of the effect.

Where feeds take three quarters of an edge, viewers can still stay lower. The skips at 33 and 36 Mbps, where the feeds
of all tracks would take the whole edge, are another fault: a raise within the edge's own budget does not count the
feeds that it adds. The test is `RaiseTest`.
