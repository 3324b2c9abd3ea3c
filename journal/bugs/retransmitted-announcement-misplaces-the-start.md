# A retransmitted announcement made a browser misjudge the live edge

Status: fixed. Area: Delivery.

**Found by** the simulator: browsers on TCP with 30% loss and a round trip of 300 to 405 ms.

**Cause.** A player that is not admitted yet estimates the age of an edge's announcement as at most one round trip. On a reliable path each
retransmission adds another round trip, so the player took an old announcement for a recent one.

**Fix.** On a reliable path the estimate is the time since the last echoed request, up to three round trips. Of 124 seeds of that scenario,
14 broke a rule before (41 violations) and 4 after (6 violations). Skips fell from 15,308 to 13,814.

**Test.** `lossy-browser-churn` in `scenarios/random/`.
