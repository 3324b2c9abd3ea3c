# The page said `ended` late, and then returned to `playing` for a second.

Status: fixed. Area: Page and packager.

**Found by** the independent check. In 3 of 6 runs the final `ended` came 3.5 s after `end-match`.

**Cause.** The last frames stayed in the remuxer until its timeout of 2 s, and then played. The state also waited for 1
s without progress.

**Fix.** The notice of the end outputs those frames, and the state changes when playback reaches the end of the buffer.

**Test.** `test_last_frames_of_a_match_precede_the_notice_of_its_end` and
`test_state_is_ended_as_soon_as_the_last_frames_have_played`.
