# After a pause, the CMAF page stayed behind the live position.

Status: fixed. Area: CMAF.

**Found by** a model tester, on 0.4.0. After a pause of 20 s it was 23 s behind. After 75 s without a CDN it played 11 s of old video and froze.

**Cause.** Shaka Player resumes where it has paused.

**Fix.** A page that was live at the pause seeks to the live position when it plays, unless the viewer has sought meanwhile. The demo's pages do so
too.

**Test.** `test_paused_cmaf_page_resumes_live_and_learns_the_end`.
