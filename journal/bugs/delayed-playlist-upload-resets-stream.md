# A playlist whose first connection completed after later versions reset the stream.

Status: fixed. Area: CMAF.

**Found by** a tester.

**Cause.** Versions were ordered by their completion.

**Fix.** They are ordered by the start of their upload.

**Tests.** `UploadStoreTest.DelayedPlaylistReplacesNoLaterOne`.
