# An older MPD that stayed after the packager's end counted as a restart, and the next run's first segment then joined the old run.

Status: fixed. Area: CMAF.

**Found by** a run of ten minutes of `test_cmaf_faults.py`. Two of three origins restarted 1 s after FFmpeg was killed, and `fetch` had
segments of both runs in one directory.

**Cause.** FFmpeg uploads several MPDs at once. From the logs, an older one was stored last, and stayed for longer than the restart timeout.
The origin then waited for the old run's missing first segment, and got the new run's before its MPD.

**Fix.** An older manifest is a restart only if it advances. A segment that arrives after it was left to the CDN waits 1.5 s, in which a new
manifest would show.

**Tests.** `ListedSourceTest.OlderManifestThatStaysAfterThePackagersEndIsNoRestart` and `NewRunsFirstSegmentIsNotTakenForALostOne`.
