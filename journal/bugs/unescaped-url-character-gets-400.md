# The gateway answered a URL with `|`, `[` or `{` with status 400, even with a CDN.

Status: fixed. Area: CMAF.

**Found by** a tester, on 0.4.0. Browsers and FFmpeg send these characters unescaped.

**Cause.** The server parsed the target strictly by RFC 3986.

**Fix.** It encodes them for its own parser, and passes the target on unchanged.

**Test.** `HttpServerTest.AnswersEachErrorWithItsStatus`.
