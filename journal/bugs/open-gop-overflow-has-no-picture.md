# With open GOPs, the overflow showed no picture in Chromium.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Both pages showed no frame in 37 s, with a decoding error at each of 8 starts. Firefox played.

**Cause.** Chromium needs the [version for starting](../open-gop.md) of its first segment. The pages requested it only from
`fogrelay play`, and a CDN's cache key has no room for `?start`.

**Fix.** The packager serves that version as `NAME.start.m4s`, and announces it by a comment in each playlist with open GOPs.
Only then do the pages request it, for each segment or part whose predecessor they have not just loaded. Older packagers and other
sources get the same requests as before, and the CDN's configuration is unchanged.

**Cost.** The CDN caches a second version of such segments. A change of rendition can still end in a decoding error: 2 of 4
did, and the page restarted within 0.5 s.

**A second cause** made the test intermittent: 10 of 45 starts still ended in a decoding error, and one page failed at each restart for 30 s.
A segment of the packager can have several GOPs, hls.js starts at the last independent part, and only the first GOP had that version. Each part that
starts with an open GOP now starts one, and the pages request it up to the next independent part. Then none of 48 starts failed, with GOPs of 20 and 24
frames. A keyframe in the middle of a part has no such version. That of a whole segment now lacks the leading pictures at each independent part.

**Test.** `test_both_pages_play_open_gops_in_the_overflow`, `test_decoder_starts_at_each_independent_part_of_the_packager` and
`test_page_requests_start_versions_up_to_the_next_independent_part`.
