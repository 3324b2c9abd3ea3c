# Each new creation time in a cached initialization segment restarted the source.

Status: fixed. Area: CMAF.

**Found by** a tester. A just-in-time packager writes the request's time into `mvhd`, and a cache keeps the response for 5 s. Each change counted as a
restart, so a viewer 4 s behind got status 404 for 16 of 20 segments. Release 0.4.0 does not have this bug; it came with [the rules of
evidence](../cmaf-source-evidence.md).

**Cause.** `InitializationFollower::handle_response` ignored the times in `mvhd`, `tkhd` and `mdhd` only if they changed within 3 s.

**Fix.** After a change of only these times, viewers keep the old version, and the next segment decides before its first byte is sent. If it is late by half a segment and at least 1.5 s,
the packager has restarted. Otherwise the times are ignored for the rest of the run.

| Option | Verdict |
|---|---|
| Always ignore the times | They are the only difference between two runs of shaka-packager with one configuration, so a segment of the new run could be sent under the old MPD |
| Hold the media until the manifest advances | An MPD with `$Number$` may never change, and a timeout stalls every viewer |
| **The interruption of the media decides** | Chosen. It delays nothing |

**Cost.** A source that stalls at the first change of its times restarts once. A restart that delays no segment shows only in the manifest, as that of FFmpeg does.

**Tests.** `SourceEvidenceTest.CachedTimeOfARequestInTheInitializationSegmentIsNoRestart`, `NewCreationTimeAfterAnInterruptionIsARestart`, and `test_rewritten_movie_header_keeps_the_segments[creation_time]`.
