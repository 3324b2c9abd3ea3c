# In Firefox, one failed download of hls.js stopped the overflow permanently.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The page stayed in `waiting`.

**Cause.** Firefox caches a failed `import()`.

**Fix.** Each retry adds a query parameter to the URL.

**Test.** `test_overflow_plays_after_a_failed_download_of_its_library` in tests/e2e/test_web_recovery.py.
