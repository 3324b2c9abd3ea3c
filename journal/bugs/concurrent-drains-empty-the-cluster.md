# Two concurrent drains took the last ready edge out of service

Status: fixed. Area: Operation.

A model tester found it (operator 8, `concurrent_drains_empty_the_cluster.py`). Each command checked for a replacement
before either had sent its request.

My first fix checked again after the request, and cancelled the drain on a conflict. The script still failed, with exit
codes 1 and 0 and no ready edge: an edge warms up for 3 s after a cancelled drain. An interrupted command would also
have left both drained.

A command now reserves its servers first, which changes nothing for viewers, and expires after 20 s. It then reads the
statuses, and accepts no reserved server as a replacement. Of two commands, at least one sees the other, and the one
with the higher site id gives way.

Cost: one more request and audit line for each drain. Servers of earlier releases have no reservations, so they get only
the check.

`test_concurrent_drains_leave_a_ready_site_and_are_audited` shows it. The script passes.
