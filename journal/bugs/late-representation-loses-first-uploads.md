# A representation that the MPD listed later lost its first uploads.

Status: fixed. Area: CMAF.

**Found by** `test_cmaf_faults.py`, after four starts of shaka-packager, which lists each representation once it has started.

**Cause.** Only the representations of the first MPD started with the backlog.

**Fix.** Later ones start in the same way.

**Tests.** `NumberedSourceTest.RepresentationThatIsListedLaterIsCarriedFromItsFirstUpload`.
