# One failed request for `cmaf.json` stopped the CMAF page until a reload.

Status: fixed. Area: CMAF.

**Found by** a model tester, on 0.4.0. The web server answered the first request with status 503.

**Cause.** `fetchSettings` and the import of `cmaf_page.js` made one attempt.

**Fix.** Both run in `retryOperation`, also at a change of match, and the page shows the cause meanwhile.

**Test.** `test_cmaf_page_repeats_failed_requests_for_its_files`.
