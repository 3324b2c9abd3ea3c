# An overflow URL of one match played the next from the CDN

Status: fixed. Area: Access.

A code review found it while [the URL's lifetime](overflow-url-outlasts-revocation.md) was shortened. The signature named only the
stream, so a viewer whose token had expired kept the CDN across `start-match`.

The expiry's seconds, modulo 8, now count the matches, and the packager refuses the six before its own. Signing the serial itself
would have made released packagers refuse every URL, and a new path element would have broken the CDN's patterns.

The URL is up to 7 s shorter-lived. An HLS client must get a new URL for each match. After a match change in the middle of an upgrade,
upgraded packagers refuse a released edge's URLs. nginx keeps a verdict for 5 s.

`OverflowUrlTest.IsValidUntilTheNextMatchStarts` and `test_overflow_url_does_not_serve_the_next_match` show it.
