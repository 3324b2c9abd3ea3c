# A rename that changed the track ids stopped the viewers for good

Status: fixed. Area: Access.

**Found by** a model tester. The origin restarted with a new stream name and fewer renditions, without `end-match`. Neither
of 2 viewers with valid tokens played after 45 s.

**Cause.** An edge keeps the last stream of a track that has left the catalog, and went on serving that stream's match
without chunks.

**Fix.** Players of the default stream are told that their match has ended, and its last chunk, once the catalog omits their
stream. A player that names the removed stream still waits, because the stream can return after a rolling restart of the
origins.

**Cost.** If the first stream is removed only briefly, its default viewers need a valid token again.

**Test.** `StreamChangeTest.NewNameOnANewTrackEndsTheMatch`.
