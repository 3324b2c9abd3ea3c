# After a long pause across a restart of all origins, a browser skips chunks that it could decode

Status: open. Area: Delivery.

**Found by** the severe schedule 64300037 with `--features ladder,browsers,cpu_limit,slow_lines`. Browsers are paused for 14 s, and all origins are down for
5 s of that. About 2 s after the pause a browser skips 1 to 7 chunks whose 20 stripes had arrived 0.2 to 1.2 s before the deadline. It shows on 4 of 15 seeds of
that schedule. The code from before the work on the step down has it too, on 1 of 3 seeds.

**Known so far.** Every affected player is a browser, on fast and on slow lines. The stripes that it lacks are those of fog subscriptions from after the pause. A log
shows that they reach the node, and never `FogSources`, and the player probes those nodes as silent. So the simulated browser discards them, probably because its end
of the connection is closed while the fog node's end is open. The tags and the change of epoch are not the cause. It has not been tried in a real browser.

**Test.** `random-64300037` in `scenarios/known-bugs/`.
