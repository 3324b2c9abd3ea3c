# Without `--track-id`, `fetch` failed on an origin that had no log of a removed track 0

Status: fixed. Area: Origin.

**Found by** a model tester, who removed the first track and replaced the origin's disk. `fetch` said "it has no track with the id 0".

**Cause.** The fix of [fetch-copies-removed-track](fetch-copies-removed-track.md) chose another track only after it had copied track 0.

**Fix.** It also does so if that copy fails.

**Test.** `test_default_fetch_omits_a_removed_track[without_its_log]`.
