# A repeated start-match stopped viewers in the middle of the match

Status: fixed. Area: Access.

A model tester found it (access 9, `repeated_start_match_stops_viewers.py`): 0 of 6 viewers kept playing. An edge that had missed
the first command took the second one's time as the start, and spread it.

That edge now derives [the same serial](fast-clock-locks-out-viewers.md) as the others did. There is no cost.

`MatchSerialTest.LateStartOrAFastClockOnOneServerGivesTheSameSerial` shows it. The script as written now fails a precondition:
an edge that is cut off refuses a named operator's control, because it cannot know whether that operator is revoked. With the
shared control secret in the operator file, the edge accepts the repetition, and the script passes: 6 of 6.
