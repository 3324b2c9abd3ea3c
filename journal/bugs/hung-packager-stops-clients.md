# A packager that hangs delays the requests that reach it by 13 s.

Status: open. Area: Page and packager.

**Found by** a model tester, with `SIGSTOP` on the primary of two packagers behind nginx.

**Cause.** A packager may hold a request for 12 s, so nginx cannot tell a hung packager from a silent stream any sooner. Its
free version has no active health checks, and it tries the primary again every 10 s.

**Fix.** Only the [signature check](stalled-packager-decides-signature-checks.md) fails over after 3 s. The same timeout
for all requests was rejected, since one silent stream would then disable the primary for all streams.

**Test.** `test_cache_fails_over_soon_from_a_stopped_packager` is expected to fail.
