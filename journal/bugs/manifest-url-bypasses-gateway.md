# An absolute `Location`, or a URL without a scheme, led players past the gateway.

Status: fixed. Area: CMAF.

**Found by** a tester.

**Cause.** The origin looked only at the URLs that it resolved itself, and the gateway replaced only the form with a scheme.

**Fix.** The origin also reads `Location`, and the gateway replaces both forms. A search of the manifest for the host was wrong: a
`UTCTiming` URL then changed an MPD whose media URLs are relative.

**Tests.** `NumberedSourceTest.AbsoluteLocationIsDescribedForTheGateway`.
