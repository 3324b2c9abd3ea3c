# A returning viewer of a track without input blocked every join, and stayed on that track

Status: fixed. Area: Delivery.

A model tester found it (delivery 1, `returning_viewer_blocks_all_joins.py` and
`removed_rendition_blocks_all_joins.py`). After the servers had been down for longer than the grace period, 0 of 4 new
viewers were admitted to an empty cluster.

Nobody passes a player that rejoins, and the restarted edge had no rate for its track. [Queues by
track](waiting-viewer-blocks-all-joins.md) end the blockade. The viewer itself needed two more changes. The catalog now
names stopped renditions, so the edge readmits it at the declared rate and then offers a live rendition, which needs
nothing new of the player. A removed rendition has no rate anywhere, so there the player takes the offer while it waits,
and rejoins on the new track. Its expired lease suffices for that offer.

The first version passed its unit test and failed the script. The real edge had added the removed track before it had a
catalog, and queued the player, and waiting players get no catalog. The player then declined the offer, because by its
old catalog the target was above its ceiling and not the lowest rendition. Such a player now gets the answer for an
unknown track, which has the catalog.

A released player on a removed rendition still needs a restart, but holds up nobody. The tests are
`JoinQueueTest.ReturningViewerOfAStreamWithoutInputBlocksNoOther` and `ReturningViewerTest`. Both scripts pass.
