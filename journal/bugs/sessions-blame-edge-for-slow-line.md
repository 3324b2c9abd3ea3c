# `sessions` said that an idle edge lacked capacity when the viewer's own line was slow

Status: fixed. Area: Accounting.

A model tester found it (fleet 16, `sessions_blame_edge_for_slow_line.py`).

An edge also refuses a repair that cannot arrive in time, or that exceeds the player's own budget. The player reports
only that it was refused, and the record read that as a lack of capacity. The edge now remembers why it refused, and the
record names the connection if all recent refusals were of that kind. The player's flag for a slow line is not enough,
since it is set only some seconds after the first skips.

`SessionStoreTest.DoesNotBlameTheEdgeForRefusalsDueToTheDownlink` shows it. The script passes.
