# After a pulled packager's restart, viewers got the previous run's segments and parts.

Status: fixed. Area: CMAF.

**Found by** two testers, with FFmpeg and a plain web server. 0 of 16 segments were right, and 96 of 96 hinted parts were the old ones.

**Cause.** The origin requested a name before the packager had replaced its file, accepted any status 200, and ran through all old files.
`availabilityTimeOffset="INF"` made it run ahead in the same way.

**Fix.** `ProvenanceCheck` holds a file until something shows its run, and a hinted part is requested once it is listed. See
[cmaf-source-evidence](../cmaf-source-evidence.md).

**Tests.** `SourceEvidenceTest.RestartedPackagerReplacesItsOldFiles`, `OriginThatStartsAmongOldFilesEndsNoneOfThem`,
`RestartThatRepeatsTheAudioBytesLosesNoSegment` and `MpdParserTest.InfiniteAvailabilityOffsetStatesNoChunks`.
