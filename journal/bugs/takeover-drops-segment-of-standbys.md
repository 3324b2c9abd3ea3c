# A takeover dropped a CMAF segment that both standbys had.

Status: fixed. Area: CMAF.

**Found by** a tester, with segments of 6 s and a video upload that failed only at the leader.

**Cause.** The successor looked for unpublished records only 6 s before the last published one, which was recent audio.

**Fix.** It searches all of its history since the last marked gap, and stores the older records as late input. The history is 30 s instead of 15 s, because
such a takeover can come two segments later.

**Tests.** `CmafFailoverTest.SuccessorStoresTheVideoThatTheLeaderHasLackedForLong`.
