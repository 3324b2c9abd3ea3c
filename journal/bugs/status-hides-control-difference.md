# `status` hid a lasting difference of controls while any other control changed

Status: fixed. Area: Operation.

A model tester found it (operator 18, `status_hides_lasting_control_difference.py`). Any change within 10 s turned the
whole comparison off.

The first fix excused only the kinds of control that had changed in the last 10 s. If two groups of servers differed in one
revocation, further revocations at least every 10 s still hid that. Servers now report the digests of the controls that they have had in
the last 10 s, and a difference is excused only if one of them is also the majority's. A server that hears no peer is never excused.

`ClusterProblemsTest.LastingDifferenceShowsWhileAnotherControlSpreads` shows it. The script passes.
