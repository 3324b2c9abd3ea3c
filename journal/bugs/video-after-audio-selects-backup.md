# After a restart, the backup is relayed for 11 s if the primary's video follows its audio.

Status: fixed. Area: Ingest and players.

**Found by** a tester. The chosen encoder was back at once with audio, and with video 0.9 s later, as one that resumes at a keyframe. The backup was relayed from 0.5 to 11.4 s. Release 0.4.0 is no better.

**Cause.** The audio activates the primary, which ends `is_excluded_at_start`. The takeover 300 ms later counts as a failure.

**Fix.** Other encoders stay excluded until video has been relayed or the arrival timeout has expired. The replacement of a sender that has not yet sent a frame counts as no failure.

**Test.** `EncoderChoiceTest.TheBackupWaitsWhileTheChosenEncoderSendsOnlyAudio`.
