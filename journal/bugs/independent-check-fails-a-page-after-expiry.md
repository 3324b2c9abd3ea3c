# The independent check took a page's late notice of its expiry for an eviction.

Status: fixed. Area: Tests.

**Found by** [an audit](../reports/audit-of-wrong-answers.md), in `--only browsers`. A page that had been frozen for 22 s reported `waiting`
60 ms after its new grant was on the wire.

**Cause.** The contract requires that notice. The rule guessed that a player reads a grant within one round trip, and a page that
has just been resumed is slower.

**Fix.** After an absence beyond the grace period, the player's own notice belongs to that expiry until it has played a chunk from after the
absence. An edge's denial or instruction to wait is judged as before, and so is any notice after a shorter absence.

**Test.** `test_a_player_may_report_its_expiry_until_it_plays_again`. The run with browsers was not repeated.
