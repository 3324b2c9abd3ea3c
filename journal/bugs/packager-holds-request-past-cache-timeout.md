# A packager held a request for 25 s, so one rendition stopped other streams at the CDN.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A rendition's input stopped for 9 s, returned for 1.2 s and stopped again. nginx timed out
after 13 s and disabled both packagers, and a healthy stream had no new segment for 12 s.

**Cause.** Without a complete segment, `HlsService::block_request` used the timeout that `fogrelay play` needs for its
first segment.

**Fix.** A packager's limit is always three target durations, or 12 s, and it includes the time for which a starting packager
has held the request. nginx also [never disables all packagers](rolling-packager-restart-stops-cdn.md).

**Test.** `LadderServiceTest.ARequestIsHeldForAtMostTwelveSecondsWithoutACompleteSegment`.
