# `switch-encoder` stopped the video for 3.7 s if the backup's keyframes were 10 s apart.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with `switch_encoder_freezes_long_gop.py`.

**Cause.** The limit of 4 s on the wait for a keyframe was meant for encoders that mark none, but applied to all.

**Fix.** It applies only to a sender that has marked no keyframe for 12 s, which is also the interval at which the origin reports missing keyframes.

**Test.** `SenderSelectionTest.ASwitchWaitsForTheKeyframeOfALongGop`. The script measures 0.0 s without video.
