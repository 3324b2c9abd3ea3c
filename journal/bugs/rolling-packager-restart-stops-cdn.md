# A rolling restart of two packagers took the CDN down for 7 s.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The backup was restarted 1 s after the primary was ready again. nginx logged "no live upstreams",
and pages stopped or stepped back.

**Cause.** `nginx-cache.conf` kept the defaults `max_fails=1 fail_timeout=10s`, so both packagers were disabled at once.

**Fix.** The backup has `max_fails=0`, and the primary is listed again as such a backup. Its first entry keeps the default,
since otherwise every request would wait for a hung primary. Operators must update their copy of the file.

**Test.** `test_cache_uses_a_restarted_packager_as_soon_as_the_other_one_fails`.
