# The origin's early requests filled the broadcaster's cache with 404s.

Status: fixed. Area: CMAF.

**Found by** a tester. A quarter of the segments then failed for clients without fogrelay.

**Cause.** A chunked segment was requested up to 2 s before its time, and again every 25 ms.

**Fix.** It is requested at its stated time, or one chunk after its predecessor's stream has ended, and with `Cache-Control: no-store`.
Status 425 counts as absent.

**Tests.** `SourceEvidenceTest.PunctualSourceGetsNoEarlyRequestAndIsNotReported`.
