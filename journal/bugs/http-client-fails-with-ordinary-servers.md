# Sources with cookies or gzip failed, and a dead HTTP/2 connection or a silent name server blocked requests.

Status: fixed. Area: CMAF.

**Found by** a tester. The origin still used a dropped HTTP/2 connection after 66 s, and a backup CDN answered after 10 s instead of 4.

**Cause.** The client kept no cookies, and sent no `Accept-Encoding`. libcurl 7.88 keeps a multiplexed connection after a cancellation, and
joins its resolver thread.

**Fix.** An origin returns cookies, asks for `identity`, and repeats a request with decoding if the server compresses anyway. All requests
use HTTP/1.1, which costs a connection for each concurrent request. `CURLOPT_QUICK_EXIT` detaches the resolver.

**Tests.** `test_source_with_cookies_and_gzip_plays` and `test_origin_replaces_connections_that_a_firewall_drops`. Only the tester's script covers the
name server.
