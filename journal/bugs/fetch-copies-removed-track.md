# `fetch` copied the old video of a removed track 0 by default

Status: fixed. Area: Origin.

**Found by** a model tester. After the first rendition was removed, `fetch` exited with 0, and had none of the 11 chunks that
a viewer had just played.

**Cause.** The default was track 0, and the log of a removed track never expires.

**Fix.** If the origin's catalog omits track 0, the default is its first track. An origin that has had no leader since its
start has no catalog, and a first version of the fix then kept track 0. Its status now tells a reader that the track is not
configured, and the default is its first configured track.

**Test.** `test_default_fetch_omits_a_removed_track`.
