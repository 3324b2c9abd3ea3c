# An RTMP backup with lookahead was closed before its first frame

Status: fixed. Area: Ingest and players.

A model tester found it (clients 4, `rtmp_backup_closed_at_start.py`): FFmpeg with `-preset slow` exited, and the viewer
had 0 bytes after the primary failed.

A silent connection was closed after 2 s while another one sent, to free the connections of dead encoders. The eviction
at 8 publishers already does that, and only when it is needed. The rule is removed, and the timeout of 30 s remains.
Exempting only a publisher without a first frame would still have closed a paused primary. The cost is that a dead
connection is listed by the log for up to 30 s.

That first version caused a new fault, which reading it again showed. With 8 dead publishers, the ninth was the most idle
until its first frame, and was closed at once. The newest connection is now never evicted, as with SRT
(`test_dead_rtmp_publishers_do_not_exclude_one_that_is_starting`).

`test_rtmp_backup_is_kept_while_its_encoder_starts` shows it. The script passes.
