# The overflow stayed 16 s or more behind.

Status: fixed. Area: Page and packager.

**Found by** a model tester. It followed a suspension of the browser.

**Cause.** hls.js had no maximum latency.

**Fix.** The page seeks when it is 4 s behind the live position.

**Test.** `test_overflow_returns_to_the_live_position` in tests/e2e/test_web_recovery.py.
