# One edge's fast clock at start-match locked valid viewers out of all sites

Status: fixed. Area: Access.

A model tester found it (access 1, `one_fast_clock_locks_out_all_sites_at_start_match.py`): 0 of 8 viewers played, and no denial
was counted. The start time was a replicated control whose highest value won, and every token had to outlast it.

Matches are now counted. `end-match` raises the stream's serial to the next odd number, and a `start-match` that follows an end
raises it to the next even one. Servers merge serials by their maximum. Each edge checks a token against its own clock, so a
wrong clock harms only that edge, which names and counts the denials.

| Option | Verdict |
|---|---|
| Add 1 at each `end-match` | An edge that gets it from both a peer and the operator counts twice. If it is then cut off, its return ends the running match |
| An id that the command chooses | A repeated command chooses another |
| Odd and even numbers | Chosen. The result depends only on the state before, so every edge and every repetition gives the same |

The start time remains for the delivery accounts. `MatchSerialTest` shows it. `ControlStateTest`'s merge test exempts the new
member as it does the start time, because a server counts only the changes that it has seen. The script passes: 8 of 8.
