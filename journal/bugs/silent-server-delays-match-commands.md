# One silent server delayed the end of a match by 3 s, and its start by 6 s.

Status: fixed. Area: Delivery.

**Found by** a tester, on real processes, in 3 of 3 runs.

**Cause.** The command waited for every status, and `start-match` also for `wake-fleet`.

**Fix.** It reads only the origins, sends both requests together, and gives the other servers 0.2 s for a status and 0.5 s for a control after the
first answer.

**Test.** `test_commands_succeed_while_one_edge_and_one_scheduler_are_silent`.
