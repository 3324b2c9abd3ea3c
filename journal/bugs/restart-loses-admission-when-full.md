# On a full cluster, a restart or a reload lost the admission to a waiting viewer

Status: fixed. Area: Delivery.

Two model testers found it (access 10, `restarted_players_lose_admission_when_full.py`; web 3,
`reload_loses_admission_to_queue.py`). 1 of 4 restarted players played again, and a reloaded page on an edge without fog
nodes stayed `waiting`.

A leave released the bandwidth at once, a waiting viewer took it within a tick, and a restart could borrow only from a
whole reserve, which is zero without fog nodes.

The manual promised both that a stop releases the bandwidth at once and that a restart within the grace period takes
over the admission. With one stream of capacity and a waiting viewer, both cannot hold. We kept the second, because the
brief puts admitted viewers first. A leaver's stripes stop at once, and admitted players may use them, but joins must
leave its entitlement free for the grace period. Idle fog slots and revocable raises count towards that, so it costs
little unless the cluster is full. A hold of a few seconds would have broken both promises in part.

The cost on a full cluster is the grace period over the mean session: 0.8% of the viewers at 30 minutes, and a waiting
viewer follows a leaver after 15 s instead of at once. That figure is arithmetic. Only a player that ranks its edges by
account asks for the hold, since only its successor would come to the same edge. All shipped players do, but those of
scenarios do not, so **the simulator's figures do not include this cost**. Nothing is held after `end-match`, or for
released players.

`RestartTest` restarts two players after 13 s, with and without fog nodes, and then checks that a real departure is
followed. Both scripts pass.
