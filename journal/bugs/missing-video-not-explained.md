# Missing video was not explained while the audio continued

Status: fixed. Area: Ingest and players.

A model tester found it (clients 19, `video_loss_not_explained.py`).

Every chunk restarted the timeout of 3 s. Now only one with video does, in the native player and in the browser. A
program whose video has never arrived is still judged by any chunk, or a radio feed with a wrong PMT would show the
message for ever. The cost is one more reading of each packet's header.

`ViewerMessagesTest.VideoThatStopsIsExplainedWhileTheAudioContinues` shows it. The script passes.
