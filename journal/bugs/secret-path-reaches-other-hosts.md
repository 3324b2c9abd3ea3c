# The secret path was inserted into manifests by text search, and reached other hosts.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. An advertisement's period had a `BaseURL` on another host and a template that starts with `/`, so that host received the
secret path of the library or the home gateway. `<BaseURL serviceLocation="a">/final/` was not rewritten, so every segment got status 401 or 404.

**Cause.** Two text replacements ran in turn: one for the source's origin, and one for seven literal markers. Neither knew a URL's base, or where a URL
starts, so the source's origin in an advertiser's query got the secret path too.

**Fix.** `UrlRewrite` does both in one pass over the URLs that it has parsed. In an MPD it follows the `BaseURL` elements down to each Representation.
Each result is an absolute URL of the gateway, so it is safe even where a player resolves a base otherwise, or has two. Content steering lets a
server replace the host of any URL, so it is removed behind a secret path. The scanner is our own, because the portable library and the pages
have no XML library.

**Cost.** A template that one local and one foreign Representation inherit names the gateway for both. A relative URL with more `..` segments than
the manifest's depth still leaves the secret path, and gets 401 or 404.

**Test.** `UrlRewriteTest` and `url_rewrite_fuzzer`.
