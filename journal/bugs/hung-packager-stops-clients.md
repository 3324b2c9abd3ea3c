# A packager that hung delayed the requests that reached it by 13 s.

Status: fixed. Area: Page and packager.

**Found by** a model tester, with `SIGSTOP` on the primary of two packagers behind nginx.

**Cause.** A packager may hold a request for 12 s, so nginx could not tell a hung packager from a silent stream any
sooner. A shorter timeout alone would let one silent stream disable the primary for all streams.

**Fix.** The header `X-Max-Hold-Seconds` limits the hold. nginx sends 2, and fails over after 3 s. If the packager
answers 503, nginx repeats the request with the remaining 10 s. Only a request for a stream that is already silent can
still wait longer for a hung packager. The cost is a second request for each long hold.

**Test.** `test_cache_fails_over_soon_from_a_stopped_packager` and `test_cache_holds_a_reload_for_a_later_segment`.
