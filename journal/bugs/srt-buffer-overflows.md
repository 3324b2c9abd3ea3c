# SRT lost most of its input at a long latency

Status: fixed. Area: Ingest and players.

A code review found it (platform 5, `srt_input_lost_at_high_latency.py`): 1.8 of 20.5 Mbit/s arrived at 5 s.

libsrt holds each packet for the whole latency, in a buffer of 8,192 packets by default. It now has 262,144, which is 13
s at the origin's limit of 200 Mbit/s. Computing the size from `srt_latency_ms` and the declared rate would have been
wrong twice: the peer can raise the latency, and a multiplex has more than its tracks' rate. The cost is the index of
that buffer for each connection, an estimated 10 MB.

`test_srt_loses_nothing_at_the_highest_latency` fills the old buffer with small packets. The script passes, with 20.5
Mbit/s.
