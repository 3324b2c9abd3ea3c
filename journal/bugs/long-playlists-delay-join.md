# With a long window, a viewer waited up to a minute for its first documents, and the origin saturated a core.

Status: fixed. Area: CMAF.

**Found by** two testers, with windows of one to twelve hours.

**Cause.** All documents shared one repetition budget, and each difference hashed both versions at every offset.

**Fix.** Small documents are exempt, large ones have a compact form, and the encoder indexes sparsely. See
[cmaf-long-sources](../cmaf-long-sources.md).

**Tests.** `HlsSourceTest.ViewerGetsPlaylistsOfFourHoursWithTheFirstSegment` and `DocumentEncodingTest`. No test limits the CPU time.
