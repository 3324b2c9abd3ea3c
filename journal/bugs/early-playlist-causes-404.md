# The gateway lists a segment that the source's server does not have yet, and answers it with status 404.

Status: open. Area: CMAF.

**Found by** a tester. An HLS source lists each segment of 6 s 2.5 s before its upload to the server is complete, and the viewer has no CDN. A client
that requests each segment as soon as the gateway lists it gets status 404 for all. A lead of 0.5 s works. Release 0.4.0 delivered nothing from this
source.

**Cause,** by reading. After 1.5 s of status 404, `MediaDownload` cancels the object, so that gateways use their CDN. It announces it again 1.5 s after the
file has appeared.

**Suggested fix,** not attempted. A gateway without a CDN could hold the request, but a cancellation does not say whether the origin still retries.
It also ends hinted parts, which must fail at once. The record needs that flag.

**Test.** None.
