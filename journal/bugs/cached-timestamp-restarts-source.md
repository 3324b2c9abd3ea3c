# Each new creation time in a cached initialization segment restarts the source.

Status: open. Area: CMAF.

**Found by** a tester. A just-in-time packager writes the request's time into `mvhd`, and a cache keeps the response for 5 s. Each change counts as a
restart, so a viewer 4 s behind gets status 404 for 16 of 20 segments. Release 0.4.0 does not have this bug; it came with [the rules of
evidence](../cmaf-source-evidence.md).

**Cause.** `InitializationFollower::handle_response` ignores the times in `mvhd`, `tkhd` and `mdhd` only if they change within
`max_timestamp_lifetime`, 3 s.

**Suggested fix,** not attempted. Take a change of only these times for a restart if the manifest or a segment confirms it. A restarted packager with
equal settings may change nothing else in this file.

**Why it is not simply ignored.** The timestamp is the only difference between two runs of shaka-packager with one configuration. Without it, a
segment of the new run could be sent under the old MPD.

**Test.** `test_rewritten_movie_header_keeps_the_segments[creation_time]` is expected to fail.
