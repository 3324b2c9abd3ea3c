# While the packagers failed, nginx gave a revoked account later video.

Status: fixed. Area: Access.

**Found by** a tester, who killed the packager 45 s after the revocation and got the newest segment.

**Cause.** The check of a signature inherited `proxy_cache_use_stale`, which has no age limit.

**Fix.** Only a playlist, which has no video, may use an expired answer. Turning that off altogether would stop FFmpeg at a packager's restart. `stale-if-error` would have had to share
the promised 20 s with the answer's lifetime.

**Cost.** While no packager answers, a viewer whose answer has expired cannot fetch the last cached segments.

**Test.** `test_expired_verdict_opens_a_playlist_but_no_media_while_packagers_fail`.
