# A restart of the origins put the backup encoder on air.

Status: fixed. Area: Ingest and players.

**Found by** two model testers, with `restart_selects_backup_encoder.py` and `rolling_restart_changes_encoder.py`. The primary never failed.

**Cause.** A new process activated the first sender. The origins shared their programs and codec headers, but not their encoder. A second cause showed only after the
first was fixed: a sender that had become active before its first frame counted as silent at once.

**Fix.** The origins share and store [the choice of the encoder](../encoder-choice.md), and a standby follows it. The 300 ms of a takeover start at the activation.

**Tests.** `EncoderChoiceTest`, `SenderSelectionTest.ASenderThatStartsWithItsTablesGetsTimeForItsFirstFrame` and `test_restarted_origin_ignores_a_backup_that_arrives_first`.
Both scripts pass. So do restarts of one and of three origins with SRT and with RTMP, in which the backup reconnects 1.5 or 3 s before the primary.
