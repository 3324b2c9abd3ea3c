# A takeover repeated 0.5 s, and began with frames that could not be decoded

Status: fixed. Area: Ingest and players.

A code review listed the repeat (K24). The corrupt frames were among the counts of a model tester's
`origin_pause_switches_to_backup.py`.

A standby's last 0.5 s were kept, because a reconnecting encoder's first packets can precede the last ones of its
predecessor. A running backup has no such packets, so its queue now starts at the primary's last packet. Alone, that
would have made the picture worse, since the 0.5 s sometimes held a keyframe.

So the backup's video now starts at its next keyframe, and its audio at once. Null packets replace the video until then.
Dropping the packets would have looked like a stopped input to the origin, which unlists a rendition after 0.7 s. The
cost: the picture holds for up to a keyframe interval, where it used to smear, and a PCR on the video's PID is absent
for as long. A difference between the two encoders' delays is still repeated or omitted, and the primary's last frame
can be truncated.

`SenderSelectionTest.ABackupTakesOverWithoutRepeatedAudioOrUndecodableFrames` shows it.
