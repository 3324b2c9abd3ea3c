# `end-match` removed the CDN's video at once, and a CMAF page never reported the end.

Status: fixed. Area: Page and packager.

**Found by** a model tester, on 0.4.0. An MPEG-TS page outside the rollout, 20 s behind, lost 13 s of buffered video. A CMAF page with a CDN, or a
paused one, kept saying "Live" while the packager ran.

**Cause.** `FogrelayPlayer` cleared the overflow's URLs for `ended`. The CMAF page tested `paused` and a moving picture before `ended`, and nothing
stopped its player.

**Fix.** Both pages play on for their latency at the time of the notice, and then remove the CDN's video and report the end. A paused page reports it
at once. If no edge answers in the break, they play the CDN again, but only a live manifest.

**Cost.** If the packager runs on, the MPEG-TS page can show up to a segment from after the end.

**Test.** `test_page_plays_a_match_to_its_end_and_then_says_so`, `test_paused_cmaf_page_resumes_live_and_learns_the_end` and
`test_page_plays_the_cdn_if_the_edges_fail_between_matches`.
