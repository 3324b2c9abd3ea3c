# A play event's `delay_ms` is low by 10 ms or more

Status: open. Area: Ingest and players.

A code review found it (K27), in [deferred-input.md](../deferred-input.md). It was not reproduced or attempted, and has
no test.

A player that defers its input computes the delay at a datagram's arrival time, up to one tick before it releases the
chunk. Each host could add the time from that arrival to its callback. The rest of the error comes from estimating the
origin's clock from the fastest recent chunk.
