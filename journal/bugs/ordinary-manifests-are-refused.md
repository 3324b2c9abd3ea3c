# Ordinary manifests were refused or misread.

Status: fixed. Area: CMAF.

**Found by** a tester, with mocks of public bug reports: a session id in each multivariant playlist, a playlist on another host, an
audio-only variant, a fractional `BANDWIDTH`, `<dash:MPD>`, one id for two representations, and a clock that is ahead.

**Cause.** The followers took a playlist's URI and a representation's id for its identity, and the parsers read less than the formats allow.

**Fix.** The first session is kept until the source refuses it. Playlists on other hosts and audio-only variants stay on the CDN. A
`UTCTiming` element with a direct value sets the clock.

**Tests.** `HlsSourceTest`, `NumberedSourceTest`, `HlsParserTest` and `MpdParserTest`.
