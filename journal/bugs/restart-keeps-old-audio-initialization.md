# After a restart, the previous run's audio initialization segment was served beside the new video's.

Status: fixed. Area: CMAF.

**Found by** `test_cmaf_faults.py`, on an overloaded host. shaka-packager wrote its three initialization segments 2 s apart.

**Cause.** After the reset, the origin published whichever file the source had.

**Fix.** One with the previous run's bytes is withheld until media of the new run has arrived for it. The first version of that still took
an old audio segment for new, because it was newer than its old initialization segment. The previous run's newest `Last-Modified` is now the
limit.

**Tests.** `SourceEvidenceTest.OldInitializationSegmentIsNotPublishedBesideANewOne`.
