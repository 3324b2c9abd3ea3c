# While the encoder was off, a drain never ended, and every fog node held two feeds

Status: fixed. Area: Delivery.

A model tester found it (tester-core 9, `drain_never_ends_in_break.py`).

A node without stripes adds a second feed, and kept both until a stripe arrived. It now keeps only its current feed once
no edge has named a new chunk for 2 s and that edge is available. An edge that has lost the origin says so within 1 s,
so the failover is as fast as before.

The test is `InputBreakTest.DrainEnds`. The script passes, after 1 s.
