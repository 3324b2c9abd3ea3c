# `report` omits the end of a match, or its incidents

Status: fixed. Area: Operations.

A model tester found no incident for an outage until the end of the match, none with the packaged dashboard, and 266 of 530 plays on the
day after a rehearsal. Each time the command exited with 0.

**Cause.** Incidents were limited to the time between the first and the last viewer. The history was sought in one directory. A period of over 24
hours lost its end.

**Fix.** Incidents cover the match, and a gap in the history fails the command. It also looks in the unit's directory. A long period loses its
start, and fails if that had viewers.

**Tests.** `ShowsOutagesBeforeTheFirstViewerAndAfterTheLast`, `FailsIfTheDashboardWasDownForAMinute`. The directory and the 24 hours were checked only
with the tester's scripts, which need a mount namespace and a faked clock.
