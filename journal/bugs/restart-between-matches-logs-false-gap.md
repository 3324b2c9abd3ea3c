# Players logged a false gap if a lone origin restarted between matches, and the match started before the encoder.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, who did not isolate it. With two renditions, release 0.3.0 logged that gap in 17 of 18 cases. With one rendition,
no test showed it, whatever the timing of the restart, the encoder and `start-match`.

**Cause,** read in the code. A player that is admitted before the input searches for a keyframe after the break's last chunk. If an edge is
unavailable as the first chunk arrives, the player starts at that position, in the old epoch. An edge is unavailable until its largest rendition is
live, which probably explains the need for a ladder. Nothing told the player where that epoch had ended, so it reported a gap.

**Fix.** The player reads the end of the epoch in the [stream index](../stream-index.md).

**Test.** `test_restart_between_matches_logs_no_gap_if_the_match_starts_before_the_encoder`.
