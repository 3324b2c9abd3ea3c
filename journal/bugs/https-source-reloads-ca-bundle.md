# An HTTPS source without keep-alive stopped the stream, because each connection parsed the CA bundle.

Status: fixed. Area: CMAF.

**Found by** a tester. At 24 connections a second, 38 ms each, the pull thread saturated a core, and 6 to 8 of 12 segments were lost.

**Cause.** Debian's libcurl has a default bundle and a default directory, and does not cache its certificates if a directory is set.

**Fix.** `HttpClient` names the default bundle, if that exists, and so clears the directory. The tester's case then delivers every segment after 2.1 s,
with 31% of a core.

**Cost.** A certificate that is only in the directory is no longer trusted. `update-ca-certificates` writes both.

**Test.** None in the repository: the effect is CPU time, with the system's own certificates.
