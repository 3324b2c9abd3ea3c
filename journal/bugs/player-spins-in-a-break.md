# Between matches, each player takes a whole core, and its joins stay unanswered

Status: fixed. Area: Ingest and players.

**Found by** a profile of schedule 200000011, in which the players' ticks took most of the time. The same cause broke `join_unanswered` in
29 of 363 new schedules, and in 17 of 207 with faults around a boundary.

**Cause.** A session that starts in a break reports `ended` again, and returned from its tick without a new timeout. `MatchFollower` drops
the repeated notice and keeps the session, so the event loop called it without a pause. The tick never reached the join, so the player also
sent nothing until the edges' reports were 5 s old. Any request that was lost just before that, or went to a dead edge, stayed unanswered
for over 5 s.

**Fix.** `MatchEnd` returns the break once per status, and the other ticks run the join. A waiting player now asks every 3 s, as the edges
tell it, and not every 5 s. A report of the break ends with that edge's next ordinary status. The simulator runs the same schedules in about
60% of the time. **Wrong first fix:** continuing the tick that reports the end sent one more update just before the session's delay of up to
5 s, and 26 of 412 schedules still failed.

**Test.** `BreakTest.WaitingPlayerSleepsBetweenItsRequests`.
