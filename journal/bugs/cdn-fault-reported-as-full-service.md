# Outside the rollout, a page blamed a full service for each fault of the CDN.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0. The CDN answered with status 503, or the source had stopped.

**Cause.** The message came only from the module, which waits for admission. The CMAF page also showed the module's log text, and reloaded a stopped
playlist every 6 s.

**Fix.** Both pages record the CDN's failed requests and a playlist that has stopped growing, and a waiting viewer with a CDN is told that cause. They
share one table of messages.

**Test.** `test_page_outside_the_rollout_names_the_fault_of_the_cdn`.
