# With one silent edge, an outage of the origin or a drain removes admitted viewers from `status` and `report`.

Status: fixed. Area: Accounting.

**Found by** a model tester. With edge 1 dead and the origin down, `status` counted 0 to 7 of 10 stalled viewers, and `report` exited with 0 without that time.

**Cause.** When its home edge said that it was unavailable, a player made the dead edge current, because it had not polled that lately. Once no edge was usable, `ServerSet::select_current` kept
the dead one, so the player told the running edge that it was not its home.

**Fix.** If no server is usable, one that answers replaces a silent one. Fog nodes use the same class.

**What remains.** A viewer counts nowhere for the few seconds in which it tries the dead edge. The tester's script now gets 10 of 10 viewers, and 42 of 46 s for each in a drain. Its variant with a killed edge
gets 37 of 43 s, which includes that edge's last records, and still fails its limit of 5 s.

**Test.** `ServerSetTest.ReturnsFromASilentServerToAnUnavailableOne`.
