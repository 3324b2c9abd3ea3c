# The gateway lists a segment that the source's server does not have yet, and answers it with status 404.

Status: open. Area: CMAF.

**Found by** a tester. An HLS source lists each segment of 6 s 2.5 s before its upload to the server is complete, and the viewer has no CDN. A client
that requests each segment as soon as the gateway lists it gets status 404 for all. A lead of 0.5 s works. Release 0.4.0 delivered nothing from this
source.

**Cause.** Not traced. The origin relays the playlist while its own requests for the segment still get status 404.

**Suggested fix,** not attempted. Let the gateway hold a request for a listed segment while the origin retries it.

**Test.** None.
