# When shaka-packager ends regularly, its last segments are discarded, and the last upload is not stored.

Status: fixed. Area: CMAF.

**Found by** a tester. At the end of its input, shaka-packager rewrites each initialization segment with the duration. The origin takes that for a
restart. A viewer 4 s behind gets status 404 for the last two segments of each track, and `fetch` moves the whole match to `before-restart-1/`. With
pushed HLS the last upload gets status 200 and is never stored; the last pulled segments are missing too. All six modes show it: HLS, a timeline and
low latency, each pushed and pulled. A killed packager does not. Release 0.4.0 did not have this bug; it came with [the rules of
evidence](../cmaf-source-evidence.md).

**Cause.** `InitializationFollower::handle_response` takes any such change for a restart. `check_conflict` in `upload_store.cpp` calls `start_run`,
which removes the unread segments and the playlists.

**Fix.** Both use `is_finalized_prefix`: a version that only fills in durations, or adds a `mehd` box, continues the run. It works on a prefix,
because the store decides at the first differing byte of an upload.

**Wrong guess.** The first version expected `mehd` to be the only difference. Its unit tests passed, and the real packager failed as before,
because it also sets the default sample duration in `trex`.

**Tests.** `DurationInTheInitializationSegmentIsNoRestart` (store and puller), `DurationWithAnotherCreationTimeIsARestart` and
`test_rewritten_movie_header_keeps_the_segments[duration]`. The tester's script passes with the real packager in all six modes.
