# `status` listed an encoder without video as a working backup.

Status: fixed. Area: Ingest and players.

**Found by** a tester. The backup's program had only audio. `switch-encoder` exited with 0 for it, and nothing changed.

**Cause.** `list_encoders` took the audio of such a program for its input, while the switch requires video once any program has had it.

**Fix.** Both use `InputPipeline::get_input_time`.

**Test.** `EncoderSwitchTest.EncoderWithOnlyAudioIsNotListedAsSending`.
