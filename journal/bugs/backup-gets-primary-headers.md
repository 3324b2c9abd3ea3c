# After a takeover, the backup's video had the primary's codec headers

Status: fixed. Area: Ingest and players.

A model tester found it (clients 5, `backup_gets_primary_codec_headers.py`): 0 correct frames for both viewers. The same
tester's lead was a backup that had sent its PAT and PMT only once.

A standby's packets were discarded unread, and the one scanner kept the previous sender's parameter sets.

| Option | Verdict |
|---|---|
| Pass the standby's parameter sets to the scanner | Only viewers who join get a preamble. |
| Also insert the preamble in the player after each discontinuity | The output would no longer be the encoder's bytes after a mere timestamp step, and released players would stay broken. |
| Repeat the tables and parameter sets in the stream, at the origin | Chosen. It applies only to a sender that takes over in the middle of its stream. |

`HeaderRepeater` reads all packets of each sender. The cost is a second search for frame starts in the active sender's
video. A sender that has sent no headers still inherits those of its predecessor, which is right for a reconnection and
a guess otherwise.

`SenderSelectionTest.ABackupThatSentItsHeadersOnceTakesOverWithThem` and
`test_backup_that_sent_its_codec_headers_once_plays_after_a_takeover` (H.264 and HEVC, in MPEG-TS and HLS) show it. The
script passes.
