# An edge that restarted while the highest rendition was stopped forgot the entitlements to it

Status: fixed. Area: Delivery.

A model tester found it (delivery 6, `edge_restart_forgets_entitlements.py`). All 33 waiting players were admitted, and
14 of 37 earlier viewers stayed lowered.

A lease names the admitted track, but the catalog omitted a stopped one, so the new edge knew neither its stream nor its
rate, and counted the rendition that the player was on.

The catalog now lists stopped renditions in a field of their own, which released programs ignore, and the ledger prices
a track without chunks at its declared rate. The rate could not go into the lease, whose size released programs check. A
viewer with a ceiling above its entitlement lost the entitlement at a restart too, since any limit counted as one that
excludes it. With a released origin an edge behaves as before.

At first such a track was treated like one that had stopped at this edge, and its raised viewer moved to the next lower
rendition instead of the admitted one, which an existing test caught. A track that has never been live at the edge keeps
the more cautious switch.

`StoppedRenditionTest` restarts the origin and the edges, and another test shows that such an edge still admits into
spare capacity. The script passes.
