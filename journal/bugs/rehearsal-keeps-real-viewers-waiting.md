# A real viewer waited for as long as a rehearsal ran

Status: fixed. Area: Operation.

**Found by** a model tester (`rehearsal_keeps_real_viewers_waiting.py`). The viewer's first edge was drained, and the other was full of rehearsal players.

**Cause.** A viewer waits at up to four edges, but only the first one counted it as a reason for rehearsal players to leave.

**Fix.** Each edge at which it is queued counts it. So up to four edges ask rehearsal players to leave for one real viewer.

**Test.** `test_players_yield_to_a_real_viewer_whose_first_edge_is_drained`.
