# `status` hid a lasting difference of controls while any other control changed

Status: fixed. Area: Operation.

A model tester found it (operator 18, `status_hides_lasting_control_difference.py`). Any change within 10 s turned the
whole comparison off.

Servers now report which kinds of control have changed in the last 10 s, and only a difference in those kinds is
excused. A server that hears no peer is never excused.

What remains: if two groups of servers are cut off from each other and differ in one revocation, further revocations at
least every 10 s hide that until they pause. Digests of the versions before a cutoff time would show it, but a restore
that is still spreading would raise a false alarm.

`ClusterProblemsTest.LastingDifferenceShowsWhileAnotherControlSpreads` shows it. The script passes.
