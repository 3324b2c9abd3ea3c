# With open GOPs, the overflow showed no picture in Chromium.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Both pages showed no frame in 37 s, with a decoding error at each of 8 starts. Firefox played.

**Cause.** Chromium needs the [version for starting](../open-gop.md) of its first segment. The pages requested it only from
`fogrelay play`, and a CDN's cache key has no room for `?start`.

**Fix.** The packager serves that version as `NAME.start.m4s`, and announces it by a comment in each playlist with open GOPs.
Only then do the pages request it, for each segment whose predecessor they have not just loaded. Older packagers and other
sources get the same requests as before, and the CDN's configuration is unchanged.

**Cost.** The CDN caches a second version of such segments. A change of rendition can still end in a decoding error: 2 of 4
did, and the page restarted within 0.5 s.

**Test.** `test_both_pages_play_open_gops_in_the_overflow`.
