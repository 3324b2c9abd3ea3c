# A player that starves right after a raise falls below its entitlement

Status: fixed. Area: Delivery.

**Found by** the saved schedule `ladder-99` (`below_entitlement`).

**Cause.** We suspected the link estimator, but the player had no estimate. It was raised from track 1 to track 0, its fog nodes fell silent, and the edges refused
direct stripes. After 0.7 s it counted as starved, requested the lowest rendition, and waited 4 s for its restoration to track 2.
A recent raise fell back to the entitlement only for `is_short`, and not for `is_starved`.

**Fix.** `get_rate_limit` limits a starved player to its entitlement if it is above that, and was raised within the playout deadline and outside a surge.
If it still starves on its entitlement, it goes to the lowest rendition as before.

**Cost.** In that case it needs two switches instead of one.

**Test.** `StepDownTest.StarvationAfterARecentRaiseFallsBackToTheEntitlement`.
