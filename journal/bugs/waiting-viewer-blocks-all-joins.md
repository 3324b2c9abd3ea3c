# One waiting viewer of a stream without input blocked the viewers behind it

Status: fixed. Area: Delivery.

A model tester found it (delivery 2, `early_viewer_blocks_all_joins.py`). One viewer opened a match before its encoder
had connected, and 0 of 6 waiting viewers of a live stream were admitted to an empty cluster.

An edge had one queue for each join class, and examined only its head. A track without a chunk has no rate, so its
viewer never had room.

The queues are now by track and class. The next player of a class is the earliest among the heads that the edge could
serve if it had no other player: the stream has input, and one stream fits the edge. The second condition closes the
same mistake for a stream that is larger than a small edge. Viewers who wait for input no longer count as cheap joins
that hold back expensive ones, nor as demand for which raises are revoked. Scanning one queue past its blocked entries
would have cost a pass over a whole early audience at every tick.

The order of arrival is unchanged among viewers that can be admitted. `JoinQueueTest` has both cases, and the script
passes: 6 of 6.
