# At 1,024 missed ranges, the oldest was dropped without a skip, a `gap` or a count.

Status: fixed. Area: Delivery.

**Found by** a code review.

**Cause.** `MissedRanges::add_range` erased it. Unproven skips with alternating causes each take a range.

**Fix.** At the limit, adjacent ranges merge whatever their causes. Otherwise a range that the index has settled goes first. Any other gets a `gap`,
and counts in `player_unlogged_gaps_total`.

**Test.** `PlaybackLogTest.LongRunOfUnprovenSkipsIsLoggedWhole` and `RangeThatItDropsGetsAGapAndACount`.
