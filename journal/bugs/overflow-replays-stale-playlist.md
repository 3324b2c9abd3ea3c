# While all packagers were down, both pages repeated 10 s of the overflow.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Frame 799 was followed by frame 533.

**Cause.** After an error, hls.js requests the playlist without `_HLS_msn`. nginx has a stale copy of that from the
page's start, and hls.js seeks back into it.

**Fix.** A packager's playlist that is over one segment behind an earlier one counts as a failed request. Other sources
can restart their numbers, so the rule applies only to signed URLs.

**Test.** `test_overflow_refuses_an_outdated_playlist_of_a_packager`.
