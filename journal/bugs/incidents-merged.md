# The history merges an outage into a harmless incident, and lacks its viewers

Status: fixed. Area: Operations.

Model testers saw an outage of 5 s as 60 s beside one bad line, an edge's crash as part of another site's drain, a dash for the viewers of
a failed edge, no entry for a power cut of fog nodes, and the last 10 s lost at a clean stop.

**Cause.** An incident continued by its kind alone. A poll knew only the servers that had answered it. The file was written only at changes.

**Fix.** Severities and servers that fail at different times have their own incidents. A failed edge has the viewers of its last answer. The
dashboard records lost fog nodes, and writes at its stop.

**Tests.** `ACriticalPeriodWithinALastingWarningHasItsOwnTimes`, `AServerThatFailsDuringAnothersDrainHasItsOwnIncident`,
`TheFailureOfAnEdgeAffectsTheViewersOfItsLastAnswer`, `APowerCutOfFogNodesIsAProblemOfTheHistoryAndChurnIsNone`,
`test_history_has_each_failure_and_its_viewers_until_a_stop`.
