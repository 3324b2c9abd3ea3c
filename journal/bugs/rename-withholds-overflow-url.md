# After a rename, edges no longer offered a third-party overflow URL

Status: fixed. Area: Access.

**Found by** a model tester. A waiting viewer got no URL after the only stream had got a new name.

**Cause.** Such a URL is offered only if there is one stream, and `TrackSet::get_stream_count` included former names.

**Fix.** It counts the catalog's streams.

**Test.** `StreamChangeTest.RenamedStreamKeepsTheOverflowUrl`.
