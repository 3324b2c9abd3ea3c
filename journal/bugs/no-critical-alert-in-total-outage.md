# No critical alert fired while no viewer got video

Status: fixed. Area: Operation.

**Found by** a model tester (`no_critical_alert_in_total_outage.py`). With all edges dead or cut off from the origin, Prometheus had only the
warnings of one site's reboot.

**Cause.** The critical rules watched the origins' input and the viewers' skips. Players report skips only after an outage.

**Fix.** The critical rules `FogrelayViewersStalled` and `FogrelayNoReadyEdge`. The second is silent while the fleet idles.

**Test.** "The edges lose the origin" and "The edges die" in `tests/prometheus/alerts_test.yml`.
