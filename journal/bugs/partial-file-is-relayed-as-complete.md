# A segment that was written in place reached viewers truncated, with status 200.

Status: fixed. Area: CMAF.

**Found by** a tester. With shaka-packager in low-latency mode behind nginx, it hit every segment.

**Cause.** A web server states the present size of a file as its `Content-Length`, and the origin took the end of that response for the end
of the segment.

**Fix.** `MediaDownload` polls the file's suffix, and ends the object after a request that followed the start of a later segment. See
[cmaf-source-evidence](../cmaf-source-evidence.md).

**Tests.** `SourceEvidenceTest.FileThatIsWrittenInPlaceEndsOnlyWithItsLastByte` and `NumberedSourceTest.LastSegmentOfTheLastPeriodEnds`.
