# An edge's polls with many tracks

**Problem.** Each edge polled each origin for each track every 100 ms: 1,600 polls a second from one edge with 160 tracks. The origin answers them on the thread that publishes.

| Option | Outcome |
|---|---|
| One poll for all tracks | A new message, whose reply needs several datagrams. Not built |
| A cursor that polls 32 tracks in each round | It needs further rules for a restarted origin, a new epoch and a lost reply |
| Polling a track once its status is 450 ms old, or is of another process, epoch or role | Chosen, above 16 tracks. The statuses already hold those facts |

An edge still polls every track in each round while an origin is unresponsive, and at the standby that relays for a lost leader. It does so for a track whose span record is missing too.

**Cost.** With over 16 tracks, the loss of a track's last chunk or record is noticed after up to 500 ms in place of 100. A following chunk shows it earlier.

**What still grows.** Every edge receives every track, so the leader sends 145 Mbit/s to each edge at the limit. Feeding only watched tracks would delay a join by a round trip to the origin, and was not built.
