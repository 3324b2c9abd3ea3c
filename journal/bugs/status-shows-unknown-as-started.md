# `status` reported a started match and an awake fleet when no server could tell

Status: fixed. Area: Operation.

A model tester found it (operator 22, `status_shows_unknown_match_as_started.py`). A count of 0 ended edges was taken
for the default state, also among 0 edges.

Both states are now `unknown` then, also in JSON. It costs nothing.

`MatchControlsTest.StatesAreUnknownWithoutEdgesAndSchedulers` shows it. The script passes.
