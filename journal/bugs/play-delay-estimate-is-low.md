# A play event's `delay_ms` was low by 10 ms or more

Status: fixed. Area: Ingest and players.

A code review found it (K27), in [deferred-input.md](../deferred-input.md). A player that defers its input computed the
delay at a datagram's arrival time, up to one tick before it released the chunk.

`fogrelay play` and the library now add that wait. An event's time minus its delay is the chunk's origin time, on which two
players should agree. The first and last deciles of their difference were -9.9 and 6.6 ms, and are now -0.6 and 0.7 ms. The
estimate of the origin's clock still assumes symmetric paths, whose asymmetry a player cannot measure.

`test_players_agree_on_the_origin_time_of_each_chunk` shows it.
