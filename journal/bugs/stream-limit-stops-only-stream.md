# After a server's pause, the stream limit stopped an account's only stream

Status: fixed. Area: Access.

A model tester found it (access 6, `stream_limit_stops_the_only_stream.py`): 7 of 24 accounts were stopped for good. The
scheduler dated each claim at its arrival, so updates and reports that had waited in a socket made a stopped player look alive.

The edge now dates an update by the player's `send_time`, which released players send too, and makes no claim from input that
waited through its own pause. A claim carries that age. Each reply gives the scheduler's clock, from which the edge dates its next
report, and the scheduler ignores one that is over 1 s off. Both streams must have run 8 s after the later one's start.

Wall clocks were no option, since they may differ by minutes. The least observed delay fails on a new channel, whose first reports
are the stale ones. The costs are claims of up to 38 bytes in place of 24, and that an edge's first report to a scheduler is
ignored. A released edge's claims are dated at their arrival, as before.

`StreamEvidenceTest.UpdateThatWaitedForTheEdgeProvesNoOverlap` and `ReportThatWaitedForTheSchedulerProvesNoOverlap` show it. The
script passes.
