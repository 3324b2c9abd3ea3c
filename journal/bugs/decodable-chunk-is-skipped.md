# Under severe faults, a player skipped chunks of which 20 intact stripes had arrived in time.

Status: fixed. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in 33 of 1,500 schedules. We traced each stripe of the first such skip in each.

| Cause | Fix |
|---|---|
| A corrupt stripe spoiled the chunk, and no audit was answered in time. The player discarded all its fog stripes | It keeps them apart, and applies a late audit reply to them. Before the skip, `StripeSearch` tries subsets of the nodes |
| A corrupt stripe displaced an intact one with the same index | The duplicate is kept for that search |
| A source could not expand a short sequence number: of the previous epoch, of an epoch whose long headers it had missed, or after a switch | Each source gets the playback position and the latest chunk as references |
| Stripes of a left track were dropped, and the player returned to it | `Timeline` keeps up to 1,024 for the playout deadline |
| The key of an ended subscription was gone after two switches, or after 10 s | 192 keys are kept, and a stripe renews the oldest |

Four schedules had [no content key](fog-only-player-lacks-key-of-new-epoch.md), and two had [other causes](closed-connection-loses-stripes.md).

**Cost.** Up to 64 signature checks for a corrupt chunk that would otherwise be skipped. The search always excludes one corrupt node,
and those that an audit has named. With several unknown ones among many nodes, it can [miss the intact subset](stripe-search-misses-intact-subset.md).

**Wrong guess.** We had blamed replaced edge channels for the missing stripes. They explain 1 of the 33.

**Test.** `DeliveredStripesTest`. The rule now fails in 1 of 700 new schedules.
