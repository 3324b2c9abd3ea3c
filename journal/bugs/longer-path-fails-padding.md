# A path that has become longer keeps a player on a lower rendition

Status: fixed. Area: Delivery.

**Found by** the saved schedule `random-14001798` (`below_entitlement`). A player on a line of 27 Mbps kept an estimate of 3 Mbps for 37 s.

**Cause.** We suspected [the changes for narrow lines](control-traffic-lowers-narrow-lines.md), but the faulty code is older. The line was slow for 2 s,
and then the round trip to the edge grew by 200 ms for good. `LinkEstimator` never raised its minimum round trip, so it took the 200 ms for a queue
and for a lag of the padding. Three probes in a row failed, although each had a peak of 27 Mbps.

**Fix.** After a failed probe, on a line without a policer whose peak is 2.5 times the rate under test, the padding starts with the latest round trip as the minimum.
Any shorter sample lowers it again.

**Still open.** The first probe on the longer path fails as before. So do all probes while the measured peak is below 2.5 times the rate under test.

**Test.** `LinkEstimatorTest.ProbesRaiseTheLimitAfterThePathHasBecomeLonger`.
