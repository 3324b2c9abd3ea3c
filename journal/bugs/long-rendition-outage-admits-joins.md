# After the highest rendition had been stopped for 60 s, new viewers took its viewers' capacity

Status: fixed. Area: Delivery.

A model tester found it (delivery 4, `long_rendition_outage_admits_joins.py`). In our run 8 viewers were admitted during
an outage of 75 s and 2 at its end, and 6 of 37 stayed lowered.

For 60 s, joins keep to the room that there was before the outage. After that a formula decided, and it was too
generous. It left out the feeds of the stopped track, and took 90% of the fog slots as usable, although at a third of
the load nothing tests them. At the return, nodes state their slots in the units of the lower track for a moment, which
made the reserve vanish. An edge also did not report what its lowered players need, so an edge with few players admitted
into the deficit of another.

While a track with entitlements is stopped, the formula now reserves its feeds, counts 75% of the fog supply, and lets
fog nodes cover only the share that they supply now. The room is held again for the transition when the track returns.
Edges report their commitments with the entitlements.

Holding the earlier room for the whole outage is simpler, but a restarted edge has no earlier room, and an edge that was
momentarily full in a surge would admit nobody for the rest of the match. The cost of the formula: while a rendition is
stopped, up to a sixth of the fog supply that is truly free is not used for joins.

The test is `StoppedRenditionTest`. The script passes: nobody is admitted, and all 37 return.
