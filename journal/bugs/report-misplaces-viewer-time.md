# `report` counts a break as waiting, the CDN as waiting, and an outage as nothing

Status: fixed. Area: Operations.

Model testers found a median wait of 29 s after a break of 30 s, a CDN share of 0 at a rollout of 1%, and no interrupted time for 45 s
without a picture.

**Cause.** A wait began at the player's first request. Only an overflow URL counted as a CDN. No edge measures a viewer that it does not hear.

**Fix.** A wait begins no earlier than the match. The player says whether its host has a CDN, and reports its time without an edge and a chunk.

**Tests.** `AWaitBeginsNoEarlierThanTheMatch`, `AViewerOutsideTheRolloutWaitsUnlessItHasACdn`,
`AnOutageOfTwoMinutesCountsWholeAndAsAnInterruption`.
