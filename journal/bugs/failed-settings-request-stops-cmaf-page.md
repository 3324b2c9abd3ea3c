# One failed request for `cmaf.json` stops the CMAF page until a reload.

Status: open. Area: CMAF.

**Found by** a tester, on 0.4.0. The web server answers the first request for `cmaf.json` with status 503. After 30 s the page says "The player has
stopped", although the edges and the CDN work. The same status for `cluster.json` is retried. By the code, a failed import of `cmaf_page.js`, or a
failure at a change of match, has the same effect.

**Cause.** `fetchSettings` in `web/watch/cmaf_page.js` makes one attempt.

**Suggested fix,** not attempted. Run the request and the import in `retryOperation`.

**Test.** None.
