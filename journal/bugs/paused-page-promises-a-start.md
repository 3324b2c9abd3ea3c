# A paused page promised to start by itself, and menus changed nothing during a replay.

Status: fixed. Area: Page and packager.

**Cause.** The advice during an interruption ignored the pause. A replay has only the rendition and the language that were received.

**Fix.** A paused page says so during an interruption, and says afterwards that the match is live. Starting by itself was rejected,
because the viewer chose the pause. A message for every pause was rejected, because it covers the frame that the viewer wants to see.
A choice during a replay gets a note until playback reaches it. Jumping to the live position would lose the viewer's position.

**Tests.** `test_paused_page_promises_no_start_and_reports_the_live_match`, `test_choice_during_a_replay_gets_a_note_until_the_live_position`.
