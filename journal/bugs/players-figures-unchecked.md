# A few clients could make status show millions of skips

Status: fixed. Area: Access.

A model tester saw 4 million skips and a delay of 2.9e14 ms while it sent boundary values. Each update was limited to 1,000 chunks, but
the number of updates was not, and each added a sample of any delay.

A channel now counts for 1,000 chunks at once and twice its track's rate, and for one delay of at most 60 s in each window. A modified
player can still lie within those limits. The cost is 48 bytes for each player.

`PlaybackStatisticsTest.OneClientsFloodOfReportsCountsAsOnePlayer` shows it.
