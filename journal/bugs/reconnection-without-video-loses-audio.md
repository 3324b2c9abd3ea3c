# A sender that reconnected without video could not replace its dead predecessor

Status: fixed. Area: Ingest and players.

A model tester noted it as a lead, after one run that lost 9 s of audio.

Only a standby with video could take over, so that an idle multiplexer would not replace a paused encoder. One with
audio now does, once the active sender has sent nothing at all for 1 s. Its queue has that second. A sender with video
takes over from it as usual.

`SenderSelectionTest.ASenderThatReconnectsWithoutVideoReplacesItsPredecessor` shows it.
