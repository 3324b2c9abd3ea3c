# An earlier choice that the PAT listed again without streams stopped the playing program.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. One sender went from the programs 1 and 2 to 2 and 3, and later announced 1 again.

**Cause.** Each change of the PAT applied the list of choices to a sender's healthy selection.

**Fix.** A sender keeps its program while that is listed, and the list is reordered so that a restart does the same. The cost is that a
sender whose PAT omits the program only briefly stays on its fallback.

**Test.** `SenderSelectionTest.AnEarlierChoiceThatIsListedAgainDoesNotStopThePlayingProgram`.
