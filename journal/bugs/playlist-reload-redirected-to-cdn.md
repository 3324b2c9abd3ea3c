# FFmpeg on `/stream.m3u8` stopped when its player had to wait for the next match.

Status: fixed. Area: Page and packager.

**Found by** a model tester. With an overflow URL, FFmpeg exited in 2 of 2 runs. Without one, a new client could get the
previous match instead of 503.

**Cause.** The player redirected every request without `_HLS_msn`, so the reload of a media playlist got the CDN's
multivariant playlist, or its 503.

**Fix.** While a client polls the media playlist, it stays available, and continues after the admission. Otherwise a
waiting player redirects or answers 503. The cost is that a second client gets no redirect while the first one polls.

**Test.** `HlsServiceTest.AClientThatReloadsTheMediaPlaylistIsNotRedirected` and
`ANewClientOfAWaitingViewerDoesNotGetThePreviousMatch`.
