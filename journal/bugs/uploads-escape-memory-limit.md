# Open uploads and playlists escaped the memory limit, and some confirmed uploads were dropped unread.

Status: fixed. Area: CMAF.

**Found by** a code review, and a tester whose WebM initialization segment expired after 60 s.

**Cause.** Only complete segments counted, and playlists never expired. The limit evicted the oldest segment, and `DELETE` any, whether read or not.
Only an object with an `ftyp` box was kept.

**Fix.** Each object counts from its first byte until it is freed. At the limit, read segments are evicted, and otherwise the upload gets status 503.
`DELETE` leaves an unread segment. An object expires 60 s after its last request, so an initialization segment of any format stays while it is in use.
Those of WebM are also stored on disk.

**Tests.** `UploadStoreTest.MemoryLimitCountsOpenUploadsAndPlaylistsAndEvictsOnlyReadSegments`, `DeletedSegmentStaysUntilItIsRead`,
`OnlyHeadersAndRequestedObjectsOutlastTheRetention`.
