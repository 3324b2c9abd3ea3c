# `idle-fleet` was accepted during a match while no origin answered

Status: fixed. Area: Operation.

Two model testers found it (operator 19, `idle_fleet_accepted_during_match.py`; fleet 12, `idle_fleet_during_match.py`).
Without an origin, the command knew only the ended streams.

It now refuses unless an origin and an edge answer. By reading, `end-match` also idled the fleet when no edge had
answered, and `idle-fleet` could overtake a concurrent `start-match`. Both commands now read the statuses afterwards,
and wake a fleet that idles during a match.

Cost: the fleet cannot be idled while all origins are off, and those commands take one more poll.

`MatchControlsTest.FleetDoesNotIdleWhileTheMatchesAreUnknown` and `FindsAMatchThatStartedWhileTheFleetWasIdled` show it.
The race itself has no test on processes. Both scripts pass.
