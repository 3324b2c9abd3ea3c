# A packager skipped chunks that the origin had, after which its audio could differ from another packager's.

Status: fixed. Area: Page and packager.

**Found by** a code review of [audio-differs-after-packager-loss](audio-differs-after-packager-loss.md). A real packager whose
catch-up after a 4 s outage was interrupted lacked segments that another one served.

**Cause.** It applied the players' deadline: an old chunk waited only 300 ms for its predecessor.

**Fix.** It waits while the predecessor is being downloaded, which ends when that is 32 s old or every origin refuses it. After
a skip of 32 s old chunks, the first 12 s are not published, as at a start, so the audio is equal again.

**Cost.** The playlist advances only when the catch-up is complete.

**Test.** `test_packager_skips_no_chunk_if_an_outage_interrupts_its_catch_up`.
