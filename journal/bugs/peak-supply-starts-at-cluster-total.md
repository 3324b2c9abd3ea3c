# With many sites, cheap raises and restorations were off for the first 13 to 23 minutes.

Status: fixed. Area: Edges.

**Found by** a model tester's trace of the planner on 2, 4 and 10 sites. The durations are calculated, for 30 and 300 sites.

**Cause.** An edge compared its share of the fog supply with that share's peak, to guess whether nodes had failed. Until other edges report players, the share is the whole cluster's supply, and the peak
decayed by 0.4% a second.

**Fix.** The peak is deleted. An edge [knows the live supply](../fast-restoration.md) instead.

**Test.** `SupplyShareBeforeOtherEdgesReportPlayersDoesNotSlowLaterRaises`.
