# `switch-encoder` exited with 0 although the old encoder stayed the primary.

Status: fixed. Area: Operation.

**Found by** a model tester, with a backup that had only audio.

**Cause.** The command ended once the origins had stored the preference. The status also called an encoder without video sending, because its audio was.

**Fix.** The status uses the video's time, so the command refuses that encoder. It also waits up to 15 s until the active origin relays the encoder, which covers one that stops or stutters after the check, and otherwise exits with 1.
The other controls take effect when a server confirms them, except `start-match`, `end-match` and `drain`, which already waited.

**Cost.** The command takes 2 s and up to one keyframe interval.

**Tests.** `test_switch_to_an_encoder_without_video_is_refused` and `test_switch_encoder_returns_once_the_backup_is_the_primary`.
