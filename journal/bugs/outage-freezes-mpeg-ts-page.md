# When all edges failed, the MPEG-TS page showed no picture for 2.5 s or more.

Status: fixed. Area: Page and packager.

**Found by** the list of known bugs.

**Cause.** The page changed to the CDN only at the module's notice, after 2.6 s and its part of `cdn_spread_ms`.

**Fix.** It changes once no edge answers and the CDN does. [The journal](../cdn-fallback-in-browsers.md#the-mpeg-ts-page-in-an-outage) has the
options.

**Test.** `test_page_plays_the_cdn_before_the_module_reports_the_outage`.
