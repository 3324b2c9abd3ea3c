# Signed overflow URLs

**Decision.** An edge gives a waiting viewer `/signed/EXPIRY-SIGNATURE/STREAM/index.m3u8`. The packager verifies it, and nginx
caches the verdict.

## The problem

A trial as a broadcaster found that `cluster.json` published the overflow URL, that the nginx file served anyone, and that a
viewer who waited for a second match was shown the first, even with a token that forbade it.

## Where the signature goes

| Option | Verdict |
|---|---|
| In the query | Relative URIs drop it, so playlists would have to be rewritten for each viewer |
| In a cookie | FFmpeg and televisions get none from a redirect to another site |
| In the path | Chosen. Every relative URI inherits it |

## Who verifies it

| Option | Verdict |
|---|---|
| nginx's `secure_link` | MD5, and a new secret on every edge and cache that no rotation reaches |
| The packager, with a key derived from the cluster secret | Chosen. No new secret, and a rotation revokes every URL. nginx asks with `auth_request`, once in 5 s for each signature |

## At first, one URL for each hour

A URL for each viewer would name whoever leaks it. But a CDN that keeps the path in its cache key, as one set up for the
previous release does, would then send every viewer's requests to the packager. With one URL for each stream and hour, such a
CDN holds at most four copies. Binding the URL to an address fails behind carrier NAT and on dual-stack phones.

The lifetime is 3 to 4 hours because a redirected television cannot renew. The pages keep playing when only the signature changes,
or all waiting viewers would restart on the hour. The cost is that a revoked account keeps the CDN until the URL expires.

A URL that does not end with `/index.m3u8` is some other source. It shows one stream, and nothing says which, so a cluster with
several streams does not offer it.

## One URL for each account, after all

The shared URL served a revoked account for up to 10 minutes. The signature is now the viewer's id and a MAC, of 64 bits each, so
the path keeps its form, and the pages' pattern still matches. The packager already had the controls, and refuses revoked ids. The
cache keys playlists by the expiry, which all viewers share and which has the match's tag, so it still holds one copy.

The verdicts are no longer shared. A packager answered 63,000 to 91,000 checks per CPU second in three runs, over 50 HTTP/1.1
connections on loopback without TLS. The capacities below are computed from the lowest figure.

| Verdicts are cached for | Waiting viewers for each packager | A revoked account is served for |
|---|---|---|
| 5 s, as before | 0.3 million | 5 s |
| 20 s (chosen) | 1.3 million | 20 s |
| The URL's lifetime, with a second, shared request for the revoked ids | No practical limit | 5 s, but nginx has one `auth_request` for each location, and other CDNs would need code. Not built |

For those 20 s, a URL of the previous match can also fetch cached media of the next one, if it guesses their names.

## Details that mattered

- A stalled packager first answered 503, and nginx was told to fail over on that. But a stream without video is a 503 too, and
  nginx would have disabled both packagers for 10 s, for all streams, on one such request. A stall is now 502.
- Cookies cannot always be sent, because a browser rejects `Access-Control-Allow-Origin: *` on such a request. A probe would cost
  every viewer a round trip and a console error, so the pages send cookies after the first 401 or 403.
- An HTTP/2 client that read nothing grew the packager by 459 MiB, in queued `RST_STREAM` frames. Reading now pauses at 512 queued
  frames: 1 MiB in the same test. Requests that the client resets while they are blocked had no bound either, and now have 1,024.
